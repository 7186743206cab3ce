# LED15. The audit passed an old folder that had lost its last rows

**Found by** an independent test of earlier leads.

**How it showed.** Five of 20 rows were cut from the results of 0.2.1, and the audit exited 0. A table of 0.3.0 could do the same once it was renamed, and one with no outline could lose its last columns and be passed over.

**Cause.** Only an outline showed that a file was cut, and it was found by the file's name.

**Fix.** A file with the rows of any outline in the folder is whole. Any other fails if an outlined file is gone, if another file begins alike and is longer, or if some receipt has no row. A table that has a version's outputs, and lacks the last columns, fails too.

**Test.** `TestAnAuditHoldsEachFileOfScoresToTheReceipts`.

**Cost.** An honest old folder fails if a run there was interrupted, or wrote its scores elsewhere. `--allow-unchecked` passes it. An outline is not signed, so whoever rewrites it too still passes, with the receipts that have no row counted.
