# A database that had gone back served as if nothing were lost (also K11)

**How it showed.** A model was rolled back, a tenant was revoked and a claim was accepted. Everything lost power, and the primary returned with an older disk. The cluster said ready. The claim was a 404, the token worked, and new claims were scored by the version that had been rolled back.

**Cause.** A gateway that had just started knew only the bucket's markers, which recorded outcomes and incarnations.

**Fix.** The state counts acceptances, publications, switches and changes of tokens. Before one is confirmed, even by a read, an object named for the count is written under `changes/`. A database that is behind the last such object waits for `go-on`. Writing the count only every few seconds would have been cheaper, but would have left those seconds' acceptances to be lost in silence. What the database lost is still lost.

An independent review broke that with a marker that was still on its way when the database went back. Another gateway found nothing amiss and committed on, the first confirmed its request, and nobody noticed. The state now has the counter at which its server took over, which a gateway compares with what it saw on an earlier server. And a change is confirmed only after one more transaction has followed its marker. If the database and the bucket both go back and no gateway keeps running, no witness is left. The design page gives the exact limits.

**Test.** `TestANewGatewayNoticesAnyLostChange`, `TestALossIsNoticedThoughOthersHaveCommittedSince` and `TestARequestIsNotConfirmedBeforeItsMarker`, in `internal/storage/store/external`.

**Cost.** Each group of acceptances waits for one write to the bucket and a second transaction, and leaves an object of 32 bytes there. With X4's first fix, and before that transaction was added, at 5,000 accepts a second on one busy machine with a local bucket, the median went from 78 and 82 ms to 86 and 94 ms, and the p99 from 220 and 194 ms to 246 and 247 ms, in two runs of 15 s each. That transaction and X4's and X1's second fixes then took the median from 76 and 80 ms to 83 ms, in two runs of 12 s. The markers are never deleted unless a lifecycle rule expires them; a listing took no longer among 60,000 than among 1,000. A read of a pending request waits for such a write too, if another gateway has accepted since. While the bucket can't be reached, nothing is accepted, switched or revoked with a definite answer, and a pending request is 503 as a rule. Before, acceptance went on until the backlog made it busy.
