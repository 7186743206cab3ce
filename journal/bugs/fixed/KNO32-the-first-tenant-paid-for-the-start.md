# KNO32. The first tenant paid for the cluster's start

**Found by** a reading of what 0.3.0's own pages admit.

**How it showed.** The first request after a start or a publication was billed 1 to 2 core-seconds of warming up.

**Cause.** Idle time fades from the pool over a minute, whatever it was spent on.

**Fix.** From a start or a trial until a tenant's first batch, idle time is dropped at once. Warming that goes on while a request is open is still shared.

**Test.** `TestNobodyPaysForWarmingUp`, which failed before.

**Cost.** None. The same report's other half, that live notes wait for 13 to 37 s, is a matter of speed: see [the lanes](../../lanes-admission.md#live-notes).
