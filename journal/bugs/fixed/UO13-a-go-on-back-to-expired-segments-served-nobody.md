# UO13. After a go-on back to expired segments, the database served nobody

**Found by** an independent test of the operator's tools.

**How it showed.** `store go-on` gave up all segments after an expired one, and exited 0. The nodes then said that the database was only partly restored.

**Cause.** They took an empty index for a loss, though every segment had expired.

**Fix.** The index must have rows only if some segment is kept, which is the go-on's own rule.

**Test.** `TestAGoOnBackToAnExpiredSegmentLeavesADatabaseThatServes`.

**Cost.** None.
