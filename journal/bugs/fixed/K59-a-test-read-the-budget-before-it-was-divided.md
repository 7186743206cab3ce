# K59: a test read the budget before it was divided

`make test` found this once, on a busy machine.

**How it showed.** `TestTheTenantsLendAnImportItsMemoryAndGetItBack` saw a tenant's share shrink for good while it ran.

**Cause.** The test began once the gateway had heard of its tenants. The gateway divided its memory among them only after it had saved their tokens, which took seconds on that disk.

**A fix that failed.** We had the gateway divide before it saved, and the tests' set-up divide too. But the tenants are counted only by the save, and the set-up raced with it. We undid both.

**Fix.** The test waits for the division. Its demands are unchanged.

**Test.** That test.

**Cost.** None.
