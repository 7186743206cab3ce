# WA2. An unsalted Go client rejected its results

An independent test of the fixes to access found this. No release had it.

**How it showed.** With `Unsalted` and no `Tenant`, `Score` said that the gateway had recorded another input.

**Cause.** Such a client sent no `Sliceproof-Tenant`, so the gateway added a salt.

**Fix.** The client always sends the header. A gateway knows an earlier one by Go's `User-Agent` with no `Accept-Encoding`.

**Test.** `TestAnEarlierClientThatNamesNoTenantGetsNoSalt`, in `internal/gateway`.

**Cost.** Another Go program that turns compression off gets no salt either. Behind a proxy that adds `Accept-Encoding`, an earlier client needs its `Tenant`.
