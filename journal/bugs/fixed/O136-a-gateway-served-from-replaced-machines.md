# O136. A gateway from an old disk served from the replaced stores

An independent tester found this bug.

**How it showed.** The stores' site was cut off, and all three were replaced and restored elsewhere. The site came back with the old machines running. A gateway then started from an old disk, and gave 404 for a finished ID and 202 for another claim under it.

**Cause.** Only the command and the stores passed on a replacement. The old machines had only each other for peers, and so still made a quorum. Hearing of a later incarnation (K4) did not help, since that quorum confirmed its own.

**Fix.** Each gateway asks the others for their lists of stores, before it serves and then every second. It takes and saves any later generation that the operator has signed. If most stores have been replaced, it also starts afresh, since what it has read may be from the old machines.

**What was left.** A gateway with an old `node.json` that reached those machines and no gateway that knew better. [No guard can end that](../../one-history.md). So `store replace` now refuses to replace most stores at once, and their backup goes into a new cluster, which no old token or certificate fits.

**Test.** `TestMostStoresAreNotReplacedAtOnce` and `TestOldMachinesAreAnotherServiceAfterARestoreIntoNewStores` in `test/storage`, and `TestAStoreIsReplacedOnlyOnceEarlierSuccessorsHaveJoined` in `internal/storage/store/builtin/server`.

**Cost.** One small call a second to each other gateway. While another gateway is silent, a start takes a second longer.
