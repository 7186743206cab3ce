# `restore` replaced another history unasked, if the store had lost its record

**How it showed.** A store without its record of the incarnation and its state had an outcome that the backup lacked. `restore` moved it aside without `--accept-loss`.

**Cause.** Only the lengths of the two archives were compared, and an archive that could not be listed counted as empty. The operator's file of counters also counted as absent if it could not be read.

**Fix.** The store's last sound segment must be in the backup. An archive that can't be read counts as newer, and a file of counters that can't be read is an error.

**Test.** `TestARestoreRefusesToReplaceAnotherHistoryOfTheSameLength` in `internal/storage/store/builtin/server`.

**Cost.** None.
