# B8. A slow upload was called an outage

An independent tester sent a job at one line in 5 s. After 20 s it got a 503 that blamed the stores, in place of a 408. Nothing was recorded.

**Cause.** A read that times out also cancels its call. The lines before it were waiting to be parsed, and their error came first.

**Fix.** That wait ignores the cancellation, since it is only for other parsers: `TestASlowBodyIsNotTakenForAnOutage`.
