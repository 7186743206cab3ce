# CLI5. The audit passed a table of other claims

**Found by** an independent test of the clients.

**How it showed.** Three changed tables passed, on which the guide's query hid a bias. One had unreadable rows beside true ones whose IDs ended in a space. One had `Age_Band` before `age_band`. One had no IDs, and an unreadable row that shifted the others.

**Cause.** The audit used the lenient search that was made for `salt`.

**Fix.** Its search is strict. A row that no version can read is a problem, and keeps its number. So are an ID with spaces around it, and an ID in two rows even with the same values, which would count twice in a join. A table is refused if a spare column is named like one that is read, or if a row stands above its header.

**Test.** `TestAnExaminerTiesAFolderToItsClaims`.

**Cost.** An honest table with such rows must be cleaned first.
