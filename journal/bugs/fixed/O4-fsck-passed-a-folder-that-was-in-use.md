# O4: `fsck` passed a folder that was in use, though its log had lost its end

**Who found it.** An independent tester.

**How it showed.** Of two checks at once on a stopped store that had lost its last segment, one said "No damage". So did `fsck DATA` of a running one.

**Cause.** A held lock was taken for a running store, and `fsck` itself held that lock. The state of a running store is not read, and nothing else said where its log should end.

**Fix.** Checks of one folder take turns. A folder that is in use passes only against what the cluster has committed. Without `--dir`, `fsck` asks as the store whose `node.json` is beside the data.

**Test.** `TestOneFsckDoesNotTakeAnotherForARunningStore` in `internal/storage/store/builtin/server`, and `cluster.txtar`.

**Cost.** `fsck` of a running store exits 3 if the cluster has no quorum, or if no `node.json` is beside the data and there is no `--dir`.
