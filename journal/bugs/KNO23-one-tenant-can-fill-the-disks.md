# KNO23. One tenant can fill the disks for all

**Found by** a reading of what the pages of 0.3.0 admit. It is open.

**How it shows.** By default nothing expires and no tenant has a rate. Once one tenant's results have filled the stores' disks, every tenant is refused.

**Cause.** The stores don't count bytes by tenant.

**What would cure it.** A default share of the storage.

**Test.** `TestOneTenantCannotFillTheDisksForAll` is marked as expected to fail. It needs the right to mount a small disk.
