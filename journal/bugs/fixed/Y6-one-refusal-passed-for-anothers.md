# One request's refusal passed for another's

**How it showed.** It was found by reading, while Y2 was fixed. A caller submits in an `errgroup`, and one request gets a 409. The calls that this cuts short then return `ErrConflict` too, though their requests may have been accepted.

**Cause.** An `errgroup` ends its context with the first error as the cause, and `net/http` returns the cause. The client found a refusal in that error before it looked at the context.

**Fix.** A call that fails once its context has ended is `ErrUnreachable`.

**Test.** `TestOneRequestsRefusalDoesNotPassForAnothers` in `client`.

**Cost.** None.
