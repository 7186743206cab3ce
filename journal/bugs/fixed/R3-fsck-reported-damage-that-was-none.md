# R3. `fsck` reported damage beside jobs that were ending

**How it showed.** In `make run-cold`, `fsck --dir` exited 1 each time for four minutes. It said that four of five sound stores lacked the same two pieces of a job.

**Cause.** It asked once which pieces the cluster needs, and then checked the stores in turn. By the second store those jobs had ended, and their pieces had been deleted.

**Fix.** Before each running store it asks again, and leaves out the pieces that are no longer needed.

**Test.** `TestFsckMissesNoPieceOfAJobThatHasSinceEnded`.
