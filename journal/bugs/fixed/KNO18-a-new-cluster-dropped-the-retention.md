# KNO18. `init --from` dropped the retention in silence

**Found by** a reading of what 0.3.0's own pages admit.

**How it showed.** A cluster that was laid out from one with a retention deleted nothing, for ever. It lost its deadline and target too.

**Cause.** Only flags set those.

**Fix.** `init --from` takes the retention, the deadline, the target and the limits on provers, unless a flag names others. `--retention 0` keeps everything.
A retention that is too short would delete outcomes, and the folder may be out of date. So `init` believes what the old nodes have declared, and `restore` refuses if an inherited retention is shorter than the one in its backup ([FXA1](FXA1-an-inherited-retention-deleted-results.md)).

Without `--from`, `restore` only warns, and names the backup's retention. We chose not to set it: it may have been lengthened after the backup, and an old backup that is restored for an examiner would be emptied at once.

**Test.** `TestANewClusterKeepsTheSettings`, which failed before on both kinds of storage.

**Cost.** Whoever moved a cluster in order to end its retention now needs `--retention 0`.
