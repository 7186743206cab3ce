# LIM4. One tenant's burst takes every tenant out of line

**Found by** an independent test past the limits of 0.3.0. It is open.

**How it shows.** A light tenant's median went from 0.6 s to between 2 and 4.5 s while another tenant flooded the same version.

**Cause.** `queue/light.go` decides lightness for a whole version, from all tenants' arrivals.

**What would cure it.** Share a version's allowance among its tenants.

**Test.** `TestOneTenantsBurstLeavesAnotherInLine` is marked as expected to fail. In the simulator the median is 1.3 s, against 0.7 beside a flood of a twin.
