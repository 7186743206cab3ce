# O172. A gateway ignored a go-on whose counter was lower than its own

An independent tester found this way around the fix for [O131](O131-go-on-told-no-gateway-on-external-storage.md).

**How it showed.** The database and the bucket were both put back to before two go-ons. The next exited 0, while the gateways kept serving a result that it had given up, and closed the database.

**Cause.** It is [O171](O171-a-go-on-used-a-counter-again.md)'s. A gateway takes word of a lower counter for old news.

**Fix.** The command first asks each gateway for the highest counter that it has met, and exceeds them all.

**Test.** "a go-on uses no counter again" in `TestExternalStorage`.

**Cost.** None but O171's.
