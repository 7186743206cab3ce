# P15. A store whose folder had been moved did not start (partly fixed)

**How it showed.** An independent check of the promises broke the fix for [X13](X13-a-move-beside-running-stores.md). A store that had run in the operator's folder was moved to another disk, and exited at every start.

**Cause.** It must tell its original that it has left, and took an original that it could not find for one on another host.

**Fix.** If it can see the operator's folder, and the original is not there, it starts. **What is left:** a store that can't see or write that folder still exits, and names two files to remove. If it started, nothing in the operator's folder would show that it had run, which is X13. A host's name or address does not help, since a container on the same host may have either. Lost results are worse than one more step for an operator who is moving a store, so the refusal stays.

**Test.** `TestAStoreThatIsMovedOutOfTheOperatorsFolderRuns`, in `internal/store/builtin/incarnation`. `TestACopyOnAnotherHostNeedsNoOperator` shows what is left, and is expected to fail.

**Cost.** None.
