# KN20. A restored request might never end

An audit of what the project had admitted listed this. A restored request that could not be proved never failed, unless one scheduler lasted for forty deadlines.

**Cause.** A backup has the requests' stamps, and not the [counter](../../served-time.md) that they refer to. So each scheduler gave them forty deadlines anew.

**Fix.** A scheduler that finds the counter at zero sets it to forty deadlines before the earliest stamp. The latest stamp would have aged the other requests. A later scheduler must not do this, since gateways may still stamp requests by the lower reading.

**Test.** `TestARestoredRequestEndsThoughSchedulersNeverLast` and `TestTheFirstSchedulerAfterARestoreResumesTheServedTime`.

**The entry's other two cases** stay as they are. An erased tenant's restored request can be read by nobody, and [holds up nothing](Q3-an-erased-tenant-kept-a-version-in-use.md). One that 0.1.0 accepted waits for that release, like any request that [nobody could prove](../../aging.md).

**Cost.** None.
