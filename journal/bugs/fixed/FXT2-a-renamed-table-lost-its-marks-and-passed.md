# FXT2. A renamed table lost its marks or its order, and passed the audit

**Found by** an independent test of the fixes to tables.

**How it showed.** A table of scores was renamed, and then its marks were turned to `false`, or its rows were reversed and numbered again. `audit --claims` exited 0, though `outlines.json` was untouched. A copy with false marks passed too.

**Cause.** A run's results have the same outline as its table, so the audit took them for the table under a new name. And a row's `false` was compared only with the receipt's own mark.

**Fix.** Only a file with no outline of its own can be one that is gone. A row that denies a mark fails if another file or the tied claim has that mark.

**Test.** `TestAnAuditHoldsEachFileOfScoresToTheReceipts` and `TestOneTableIsOneClaimByEveryWayIn`. Both failed before the fix.

**Cost.** A table in which an early release wrote `false` for a marked claim needs `--allow-unchecked`. Results with no outline may still lose an input's mark unseen, since 0.3.0 wrote none there.
