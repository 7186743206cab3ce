# O27, S70, S71: three more places took a count of changes for their contents

**Who found it.** An independent tester found O27. S70 and S71 came from a search for every other such comparison.

**How it showed.** Every store goes back to an old disk, and confirms something there. A backup from before that is a rival of their state, and may have a higher count.

- O27: `restore` with no `--accept-loss` undid an accepted request and a switch.
- S70: putting a model's file again is counted, and adds nothing. So the stores could hold all of the backup, have the same count, and hold a switch besides. The move left that out.
- S71: a `restore` into a database that had been loaded, and not used since, replaced the first backup's open requests and active versions with a rival's.

**Cause.** The fix of G40 compared contents in one direction, and only for the move and `backup`.

**Fix.** One function, `includes` in package `backup`, says whether one state has all that another has confirmed, and all three commands ask it. The move asks in both directions.
A stopped store's state is taken as it would be after the rest of its Raft log. A database records the switches that it was loaded with, and a second load must have those, and its open requests.

**Test.** `TestARestoreUndoesNothingThatAnOldDiskHasConfirmed` and `TestAMoveLeavesOutNothingThatOldStoresHaveConfirmed` in `internal/storage/store/builtin/server`, and `TestASecondRestoreUndoesNothingThatTheFirstBrought` in `internal/storage/store/external`.

**Cost.** `restore` reads the backup's state once more for each store. A deposed leader that was stopped with a change in its log that was never committed now needs `--accept-loss`, since nothing on its disk tells that from a confirmed one.
