# Z2: a false boundary killed every honest prover

**How it showed.** The false boundary of Z1, in a large enough batch, ended each prover that was given the slice with `index out of range`.

**Cause.** A value that was out of range indexed a table in a goroutine of `parallel.For`, where the task's `recover` could not reach. If the caller's own share panicked, the other goroutines went on using memory that it had released.

**Fix.** `parallel.For` waits for all its goroutines, and then panics in its caller's. The goroutines that gather boundaries and load versions recover too.

**Test.** `TestAPanicReachesTheCallerOnceAllCallsHaveEnded`, in `internal/base/parallel`, and `TestBoundariesThatHaveNoProofAreDisputed`, which ended its process without the fix.

**Cost.** None.
