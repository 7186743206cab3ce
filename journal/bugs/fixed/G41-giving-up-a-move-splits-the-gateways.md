# G41. Giving up a half-finished move splits the gateways

An independent tester found it while trying to break the fix for [S50](S50-a-half-finished-move.md).

**How it showed.** The move to external storage was killed after it had changed one of two gateways' configurations. The tester stopped the stores and ended the seal with `restore --accept-loss`, which passed and said to start every node. One gateway then ran on PostgreSQL and the other on the stores. Each accepted a request for which the other answered 404, and `status` said ready. With no move before the restore, both gateways gave both results.

**Cause.** A restore to the built-in stores does not look at the gateways' configurations, and gateways don't check that they use the same storage.

**Fix.** A move can't be taken back once the stores are sealed. The seal outlasts a new incarnation, so `store go-on` no longer ends it. `restore` refuses a sealed store, one that a move with `--accept-loss` has retired, and a backup of sealed stores, whatever its flags. Both commands also refuse if a gateway in their folder is on external storage, which matters if the stores have lost their disks. A move with `--accept-loss` can still go to other storage. It then stops the database that the gateways were on for good, or warns that it could not.

Changing the gateways back was rejected, since their folders may be on other hosts by then, and the database may have confirmed results.

**Test.** "a half-finished move is given up", in `TestExternalStorage`; `TestAfterAMoveTheStoresNeverConfirmAnything`, in `internal/storage/store/builtin/server`; and `TestADatabaseThatWasGivenUpStaysSo`, in `internal/storage/store/external`. Two older tests required that a new incarnation ends the seal, and now require the opposite.

**Cost.** There is no way back to the built-in stores after the seal. A restore with `--accept-loss` reads each store's state, to look for one.

**Since then.** The move in place is gone, with this fix and most of its tests. See [one-history.md](../../one-history.md).
