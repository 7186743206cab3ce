# `store go-on` left the longest archive out, and reported success

**How it showed.** The best log was on one store, and the longest archive on another that had no log. After the command the stores never settled, and a second go-on lost that archive's results.

**Cause.** The new incarnation went on from the longest archive, but could fetch only from its own stores, and that store could not join until the others had settled.

**Fix.** The store with the best log copies the longest archive before it begins the incarnation, and a file can be fetched by its hash from a store of any incarnation. Starting the store with the longest archive, as first proposed, would still have lost it if the round was cut short and repeated. The command now succeeds only once the stores have a quorum. An independent review then found [S20](S20-go-on-gave-up-what-lay-beyond-a-gap.md) and [S21](S21-go-on-failed-though-the-stores-went-on.md).

**Test.** `TestGoingOnKeepsTheLongestArchiveWhereverItIs` in `internal/storage/store/builtin/server`; the flaw `floorLeftBehind` in the recovery model, which now demands that a repeated go-on gives up nothing more.

**Cost.** The command waits for the copy. If that takes over 45 s it fails, exits 3, and must be run again. The copy goes on meanwhile. It can't succeed while the longest archive has a damaged segment that no other store has.
