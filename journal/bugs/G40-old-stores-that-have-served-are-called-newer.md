# G40. Old stores that have served since are called newer than the backup

This bug is open. An independent tester found it while trying to break the fix for [S52](S52-the-move-calls-older-stores-newer.md).

**How it showed.** Every store was started from an old folder, and the cluster served two requests. The move to external storage, with a backup that held a result which those stores lacked, said that the stores had changed and asked to bring the backup up to date. `backup` refused that folder, and said to keep it and use a new one. With the new backup the move passed, and the result stayed a 404. Without the two requests, the move said that the stores run from old disks.

**Cause.** Within one incarnation, the stores compare only how many changes they and the backup have confirmed. That can't tell a later state from a rival one.

**Fix.** None has been tried. The stores could check that the backup's head is in their log, as `backup` does.

**Test.** `TestTheMoveSaysSoIfOldStoresHaveServedSince`, in `internal/store/builtin/server`, is expected to fail.
