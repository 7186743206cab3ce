# CLI6. The audit counted no unscored claims

**Found by** an independent test of the clients.

**How it showed.** It said "Claims with no result: 0" with 20 unreadable rows, and with a second table that had no IDs and was never sent.

**Cause.** It counted IDs, and both tables number their rows from 0.

**Fix.** It counts each table's rows that no result is of. A result that is tied by its row's number no longer counts as an ID that was scored twice. Without `--claims` a number can't be told from an ID, and still does.

**Test.** `TestAnExaminerTiesAFolderToItsClaims`.

**Cost.** None.
