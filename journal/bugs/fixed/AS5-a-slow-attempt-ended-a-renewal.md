# AS5. One slow attempt ended a lease's renewal

A test of the stores found this on starved cores.

**How it showed.** On external storage, the first lease after a revocation failed, though its caller had time left.

**Cause.** A renewal made one attempt, of 3 s at the database and 10 s at the bucket. Every other call tries again, with more patience.

**Fix.** So does a renewal, if its attempt was too slow. One that is refused still fails at once.

**Test.** `TestALeaseOutlastsAnAttemptThatIsTooSlow`, in `internal/storage/store/external`.

**Cost.** None.
