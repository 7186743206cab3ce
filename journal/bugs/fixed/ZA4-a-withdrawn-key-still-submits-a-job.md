# ZA4. A withdrawn key still submitted a job

An independent test of access and audits found it.

**How it showed.** A job's upload began, and the issuer withdrew the key of its JWT. The job was accepted 77 s later, when new calls got 401. With a revoked token it was refused.

**Cause.** `newCall` verified a JWT once. The call's later checks looked for a revocation or an expiry, and not at the issuer's keys.

**Fix.** Every check of a call asks what a new call would: `Verifier.Examine` returns the one function that does. A call that has passed once takes no stranger's turn or waiting place, or a thousand waits that end together would be refused.

**Tests.** `TestALongCallEndsAsANewOneWouldBegin` and `TestQueuedCallsDoNotEachWaitForASilentIssuer`.

**Cost.** The end of a long call may wait up to 5 s for the issuer's keys. It gets 503 if the gateway has not had them for a minute.
