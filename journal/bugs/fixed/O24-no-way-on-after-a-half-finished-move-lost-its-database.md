# O24. No command would go on after a half-finished move had lost its database

An independent tester found this bug while trying to break the fix for [G41](G41-giving-up-a-move-splits-the-gateways.md).

**How it showed.** A move was killed among the configurations, a gateway served from the new storage, and the database was then lost. The move said to run `store go-on`, which said to finish the move. Nothing was lost, but the cluster stayed down.

**Cause.** The move would not load over a bucket that showed later results, and `go-on` reads the storage from the operator's configuration, which the move changes last.

**Fix.** With `--accept-loss`, a move that finds such a bucket loads nothing, changes the configurations, and exits 1 with the advice to run `store go-on`. That brings back every result.

**Test.** "the database of a half-finished move is lost", in `TestExternalStorage`.

**Cost.** None.

**Since then.** The move in place is gone, with this fix and most of its tests. See [one-history.md](../../one-history.md).
