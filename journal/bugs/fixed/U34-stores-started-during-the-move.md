# U34. The move to external storage lost the results of stores that started during it

**How it showed.** An independent tester started the nodes again while `restore` was copying. They confirmed results, during the move and after it. The move succeeded with no `--accept-loss`, and those results were 404 once the gateways had restarted.

**Cause.** The move checked the stores only at its start, and nothing kept them from running afterwards.

**Fix.** The move ends by sealing the running stores, which refuse that if they have confirmed anything since the backup ([X13](X13-a-move-beside-running-stores.md)). With `--accept-loss` the stores are stopped instead. The move then holds the locks of those in the operator's folder until it ends, and asks all the stores again before it changes the configuration. It leaves a file in each local store's data, with which the store refuses to start.

**Test.** `TestAMoveThatIsNotCompletedLeavesTheStoresWorking`, in `internal/storage/store/builtin/server`, and `TestExternalStorage/a_store_is_started_during_the_move`, in `test`.

**Cost.** The move may wait a second 20 s for a store that is silent.

**Since then.** The move in place is gone. A restore into a new cluster asks the old one whether the backup is its last, and `test/storage` tests that. See [one-history.md](../../one-history.md).
