# OP6. A new cluster dropped a backup that only one store had

**Found by** an independent test of the operator's tools.

**How it showed.** A new cluster was laid out with no `--from`, and started after one of its three stores had been restored. It came up empty, ready and redundant, so every old ID was free.

**Cause.** A store enters the first incarnation as soon as it starts. Two that had never voted then outvoted the restored one.

**Fix.** Beside a restored store, one whose log has never had a leader counts as empty. So the cluster starts from the backup, as it does with `--from`. Refusing to start would have been a dead end, since the other stores take no backup once they have run.

**Test.** `TestStoresThatHaveNeverRunDoNotOutvoteABackup`.

**Cost.** None.
