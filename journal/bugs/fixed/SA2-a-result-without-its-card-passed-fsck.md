# SA2. A result without its card passed `fsck` and `backup`

**Found by** an independent test of the operator's tools, as a part of TO3.

**How it showed.** A version's card was lost. `backup`, and `fsck` of the backup and of a cluster that was restored from it, exited 0. That version's receipts could not be read.

**Cause.** The checks read the files that were listed, and never asked whether a result needs one that is not.

**Fix.** `fsck` of a backup or a built-in store requires a card for every result that has not expired. If a published version has none, `backup` makes that check too, after it has saved what there is. `restore` still takes such a backup.

**Test.** `TestABackupFailsWithoutTheCardOfAResult`.

**Cost.** None while every version has its card.
