# K17: two versions took a prover past its limit

An independent review of 09d26a3 found this bug.

**How it showed.** With a limit of 2,048 MiB and two versions of the 60M model, a prover peaked at 2,205 MiB. A kernel would have killed it, and then its successor.

**Cause.** The first two versions were loaded whatever their size. Each takes about 550 MiB, and the tasks had been promised 1,024.

**Fix.** A prover says how much two versions may take: its limit, less 1 GiB for a task and 256 MiB. The first fix left out the tasks' whole share, which was too much (C36). With the fix the prover peaked at 1,651 MiB. It is given a second version only if both fit. Otherwise the versions take turns (K8).

**Test.** `TestTwoVersionsThatAProverCannotHoldTakeTurns`, and `TestAFloodOfTwoVersionsKeepsAProverWithinItsLimit` in `make check-floods`.

**Cost.** A prover needs about 3 GiB to roll out the 60M model under load. With less, a publication fails unless the version in use is idle, and two versions in use are each busy about half of the time.

**The largest batches.** By the predictions, two such versions, the largest tasks and their boundaries could still pass a limit of 3 or 4 GiB. Now a prover that holds or loads several versions asks for batches whose tasks
fit beside them (`BatchMemory`), and keeps fewer boundaries. On 4 GiB its tasks then have 1,912 MiB in place of 2,560. `TestTwoLargeVersionsLeaveRoomForNewBatches` and `TestOnlyNewBatchesKeepToTheMemoryThatIsAskedFor` show it.

**Batches that were cut before** the second version began to load are still proved, since giving them up would make a full queue late. By the predictions they could pass the limit, though that was never seen.
The cause was that boundaries kept their share whatever the running tasks had. Now they give way, down to 64 MiB, and are computed again if they are needed. `TestTwoLargeVersionsAndTheLargestTasksFitInTheLimit` shows it.
Always leaving room for a second version would also have done, but would cost such a prover its largest batches for good. Two models that are larger still, and one task, can pass a small limit by themselves, as the guide says.
