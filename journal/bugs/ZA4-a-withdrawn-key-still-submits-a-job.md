# ZA4. A withdrawn key still submits a job

An independent test of access and audits found it, and **it is open**.

**How it shows.** A job's upload begins, and the issuer withdraws the key of its JWT. The job is accepted 77 s later, when new calls get 401. With a revoked token it is refused.

**Cause.** `newCall` verifies a JWT once. The call's later checks look for a revocation or an expiry, and not at the issuer's keys.

**Options.** We have built none. Each later check could verify the JWT again. It might then wait for a fetch, and an issuer's outage would end long uploads.

**Test.** It has none.
