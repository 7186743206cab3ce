# HS2. An interrupted go-on never gave the revocations back

**Found by** reading the command for [UO4](UO4-a-go-on-left-the-keys-locked.md).

**How it showed.** A go-on first gives the stores a quorum, and then the revocations in `cluster.json`. If it was killed between the two, a second run refused because the stores had a quorum. A revoked token then worked again, unless a gateway's disk remembered.

**Cause.** The refusal came before the last step.

**Fix.** The command takes its last step whenever the stores have a quorum, and only then refuses.

**Test.** `TestAGoOnFromBeforeTheMasterKeyLeavesAClusterThatStarts` needs that step from a second run.

**Cost.** A refused go-on can take a second longer.
