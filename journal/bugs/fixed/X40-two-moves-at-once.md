# X40. Two moves at once both succeeded, and split the gateways

An independent review suspected this bug, and a run of real processes confirmed it.

**How it showed.** While one move to external storage was loading, a second ran to another database, from a copy of the operator's folder. Both passed. A gateway from each folder then accepted a request for which the other answered 404.

**Cause.** The seal named no destination, so the stores took the same seal twice.

**Fix.** That of [G42](G42-a-move-takes-an-abandoned-database.md). The stores take only one destination, and the database of the move that loses never serves. It begins no incarnation either, so it does not stop the winner's if they share a bucket. A move also locks the operator's folder, since one with `--accept-loss` has no seal.

**Test.** "two moves run at once", in `TestExternalStorage`; `TestOnlyOneOfTwoMovesAtOnceSucceeds`, in `internal/storage/store/builtin/server`; and `TestASealHasOneDestination`, in `…/state`.

**Cost.** That of G42.

**Since then.** The move in place is gone, with this fix and most of its tests. See [one-history.md](../../one-history.md).
