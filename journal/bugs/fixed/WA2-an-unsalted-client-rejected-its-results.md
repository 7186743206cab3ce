# WA2. An unsalted Go client rejected its results

An independent test of the fixes to access found this. No release had it.

**How it showed.** With `Unsalted` and no `Tenant`, `Score` said that the gateway had recorded another input.

**Cause.** Such a client sent no `Sliceproof-Tenant`, so the gateway added a salt.

**Fix.** The client sends `Sliceproof-Salt: none`. A first fix also knew an earlier client by Go's `User-Agent` with no `Accept-Encoding`, and so gave no salt to other Go programs that turn compression off. We [removed that](../../gateway-salts.md).

**Test.** `TestWhatWasAcceptedWithNoSaltMayBeSentAgain` and `TestNoOtherHeaderKeepsASaltFromARequest`, in `internal/role/gateway`.

**Cost.** An unsalted client of 0.2.0 must be upgraded.
