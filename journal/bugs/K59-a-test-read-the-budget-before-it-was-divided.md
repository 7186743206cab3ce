# K59: a test read the budget before it was divided

`make test` found this once, on a busy machine.

**How it showed.** `TestTheTenantsLendAnImportItsMemoryAndGetItBack` saw a tenant's share shrink for good while it ran.

**Cause.** The test began once the gateway had heard of its tenants. The gateway divided its memory among them only after it had saved their tokens, which took seconds on that disk.

**Fix.** The gateway divides its memory before it saves, and the test's set-up does so before the test begins. The test's demands are unchanged.

**Test.** That test.

**Cost.** None.
