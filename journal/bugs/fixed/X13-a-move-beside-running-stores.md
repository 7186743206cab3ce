# X13. The move to external storage passed beside stores that were newer than its backup

**How it showed.** An independent review ran the nodes on the operator's machine, from copies of their folders. `restore` of an old backup to PostgreSQL succeeded with no `--accept-loss`, and a result became a 404.

**Cause.** The move inferred from the operator's folder that the stores held nothing newer. A stopped store's folder is the same, byte for byte, whether or not the store has run from another disk since.

**Fix.** The move reads no store's folder. Without `--accept-loss` it needs a quorum of running stores. It asks them whether they have confirmed exactly what the backup holds, and loads the backup. It then has them commit a `state.Seal`, which makes the same comparison inside their log. After that entry they confirm nothing and answer no gateway. Only then are the configurations changed. A move that fails earlier leaves the stores working, and one that is interrupted later can be run again.

The seal is as durable as any commit. Like any commit, it does not outlast a majority of the disks being put back to old copies.

**Fixes that failed.** Independent reviews broke each of these.

1. The move refused if a store answered, or if its folder had never run. It passed a folder that had run once, while the real store was stopped.
2. It refused if every folder was older than the backup. The backup may be as old as the folder.
3. A store that ran from a copy removed a mark from its original (3dee946). A store that ran elsewhere from an empty disk, a restored one or the same path removed none (S40). A store that could not reach its original did not start ([P15](P15-a-moved-store-did-not-start.md)). The marks are gone.

Two other designs were rejected. If every move asked for `--accept-loss`, operators would always give it. If `backup` sealed the stores, a wrong password for the database would leave the cluster down, and whatever lifted the seal would make the backup's claim false.

**Test.** `TestTheMoveNoticesAStoreThatWasRestoredElsewhere`, `TestTheMoveNoticesAStaleFolderBesideAStaleBackup` and `TestExternalStorage`, in `test`; `move_test.go` in `internal/storage/store/builtin/server`; and `TestASealFitsOnlyItsBackupAndEndsAllPromises` in `…/state`.

**Cost.** The steps of the move have changed: the stores are stopped after it, and not before. With stopped stores it needs `--accept-loss` even if the backup is their last, because nothing tells that case from the one that loses results. The tests that stopped the stores first, and the first reproduction of X9, now stop them afterwards. The stores' log has a new command, so upgrade every store before a move.

**Since then.** The move in place is gone. A restore into a new cluster asks the old one whether the backup is its last, and `test/storage` tests that. See [one-history.md](../../one-history.md).
