# ST7. Old reads blocked new results while the bucket was down

**Found by** an independent test of the stores.

**How it showed.** The cold bucket was down and one store was paused. A tenant's callers asked for old results, and its new request got 503 for about 45 s.

**Cause.** A cold read gave up only once every store had failed it, and a silent store never fails. So each such read held the tenant's turn for all of its 8 s.

**Fix.** Once a store says that the bucket is down, the client asks every store for the time. It does not wait for one that gives no answer in half a second. It still waits for one that is only slow, which may be the only one that reaches the bucket.

**Test.** `TestAColdReadDoesNotWaitForASilentStore`.

**Cost.** Each such read still holds the turn for half a second.
