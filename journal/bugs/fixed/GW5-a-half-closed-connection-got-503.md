# GW5. A caller that closed its sending half got 503

An independent test of the gateway found this.

**How it showed.** On a healthy cluster, 18 of 20 such submissions got "the stores could not be reached in time".

**Cause.** net/http ends a call's context at the end of its input, and the calls to the stores used that context.

**Fix.** In HTTP/1.1 the end of the input ends only the call's waits. Its other work has 8 s more. So such a caller gets 202 at once in place of a wait, and its `infer` is told that the request is still pending.

**Test.** `TestACallerMayCloseItsSendingHalf`, in `internal/role/gateway`.

**Cost.** A submission whose caller has really left is more often recorded.
