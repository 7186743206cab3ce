# A version that no prover can prove shuts the others out

**How it showed.** An independent tester killed the only prover with the memory for a large version's tasks, while one request of that version was open. The two other provers loaded the large version, which they could not prove, in place of a small one. Every request for the small version was then answered busy, until the one request failed after forty deadlines. `status` said ready. With no request open at the kill, none was refused.

**Cause.** `Version.claim`, in `internal/role/scheduler/plan/catalog/loads.go`, gave any version with open requests the strongest claim on the provers' memory, even if no live prover could prove it. Taking turns waited for it to run out of work, which it never did.
We found the same in the simulator if the large prover is still there, but can't load the version or is banned.

**Fix.** A version that would never run out of work has no claim (`reviseClaim`). It gets only the memory that is left over, and its requests don't make the others' busy. That holds for as long as its tasks are too large for every prover.
It also holds for two deadlines if the version should make way, its requests have had no prover for a deadline, and none is loading it. It is then tried again, since a prover that no longer has a version can't say whether it could load it now.
Its batches are given up and their requests queued again, or they would fill the backlog, and have the other versions answered busy even where all fit in memory. Our first fix missed that.
`status` names the version and the reason for as long as it has open requests. It still says ready, which is true of the other versions.

**Tests.** `TestAVersionThatNoProverCanProveShutsNoOtherOut`, `TestAVersionThatItsProverFailsMakesWay` and `TestBatchesThatNoProverCanProveTakeNoHeadroom` fail without the fix. On real processes, all 100 requests for the small version are now accepted.

**Cost.** What had been proved of the batches that are given up is lost. If the large prover can't load the version or is banned, the two versions take turns. About two fifths of the small one's requests are then answered busy, and one that is accepted just as its turn ends waits about a deadline. Once that prover is of use again, the large version's requests may wait two more deadlines.
