# SA17. The cluster's open jobs had no bound

We found this by [going through all that grows](../../what-grows.md). Two thousand tenants could have two million open jobs. In simulation, 60,000 took 1.4 s of each second under the scheduler's lock. And a store's list of a million pieces could not be decoded.

**Cause.** Only each tenant had a bound.

**Fix.** A job is busy beyond 25,000 in all, or 512 GiB of inputs. A tenant must hold under a quarter of what is left, so none is shut out.

**Test.** `TestTheClustersOpenJobsAreBoundedAndNoTenantIsShutOut`.

**Cost.** Forty tenants can have about 570 jobs each at once, and not 1,024.
