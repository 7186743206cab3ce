# G41. Giving up a half-finished move splits the gateways

This bug is open. An independent tester found it while trying to break the fix for [S50](S50-a-half-finished-move-cannot-be-finished.md).

**How it showed.** The move to external storage was killed after it had changed one of two gateways' configurations. The tester stopped the stores and ended the seal with `restore --accept-loss`, which passed and said to start every node. One gateway then ran on PostgreSQL and the other on the stores. Each accepted a request for which the other answered 404, and `status` said ready. With no move before the restore, both gateways gave both results.

**Cause.** A restore to the built-in stores does not look at the gateways' configurations, and gateways don't check that they use the same storage.

**Fix.** None has been tried. The restore could refuse while a gateway in its folder is on external storage, or change that gateway back.

**Test.** "a half-finished move is given up", in `TestExternalStorage`, is expected to fail.
