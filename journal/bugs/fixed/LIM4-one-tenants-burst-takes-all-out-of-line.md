# LIM4. One tenant's burst took every tenant out of line

**Found by** an independent test past the limits of 0.3.0. A review of the design found the same, as DES5.

**How it showed.** A light tenant's median went from 0.6 s to between 2 and 4.5 s while another tenant flooded the same version.

**Cause.** `queue/light.go` decided for a whole version, from all tenants' arrivals, whether its requests were in line. It could change its answer after they were accepted.

**Fix.** [Admission decides each request's lane](../../lanes-admission.md), once. A tenant may use sixteen times the room that is still free in its version's share.

**Test.** `TestOneTenantsBurstLeavesAnotherInLine`, which failed before, and `TestOnlyTheHeaviestTenantsExcessLeavesTheLane`.

**Cost.** A version whose requests are split between the lanes pays for two batches.
