# X80. A restore after a replacement undid results unasked

An independent tester suspected this bug.

**How it showed.** All three stores were cut off and replaced, and a backup was restored on the new hosts. No command asked for `--accept-loss`, and a result from after the backup read as never accepted, though the old machines had it.

**Cause.** `restore` compared the backup only with the disks before it, and a successor's is empty.

**Fix.** Without `--accept-loss` it refuses, on every host, if any store has been replaced since the backup. A generation is the time of its replacement, so this relies on the clocks of the two commands. Disks that were lost, and not replaced, still need no flag: what they had is gone before the restore.

**Test.** `TestARestoreAfterAReplacementUndoesNothingUnasked`, in `internal/storage/store/builtin/server`.

**Cost.** Such a restore needs the flag even if nothing happened after the backup.
