# A slow store's revocations were never heard beside a quick store that was behind

[The lease](../../lease.md) has since replaced this fix, and lists what took the place of its tests.

**Who found it.** An independent review of the fix of U26.

**How it showed.** There was no quorum. One store answered at once, and had missed a revocation. Another had it, and took over a second to answer. A gateway with an old disk went on taking the token for as long as that lasted. Also, a gateway that had heard from no store spent 6 s on each attempt beside a silent one, and refused its tenants meanwhile, even if a quorum had returned.

**Cause.** Once any store had answered, every call was cancelled after one second, and begun again from nothing.

**Fix.** The gateway waits for one second, but leaves a slow call open for ten, and takes in its answer at a later turn. Only its first turn, before it serves, waits longer.

**Test.** `TestASlowStoreIsHeardBesideAQuickOneThatIsBehind` and `TestSilentStoresHoldUpOnlyTheFirstTurn` in `internal/role/gateway/tokens`.

**Cost.** None.
