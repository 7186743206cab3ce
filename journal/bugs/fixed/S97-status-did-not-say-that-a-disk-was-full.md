# S97: status did not say that a disk was full

An independent review found this bug.

**How it showed.** With every store's disk full, `status` said not ready, and that each store was voting. Only `--json` gave the reason.

**Cause.** The text left that field out.

**Fix.** It says so in the store's line.

**Test.** `TestStatusSaysThatAStoresDiskIsFull`.

**Cost.** None.
