# TC1. A switch starved an accepted bulk job

An independent test of the core had a prover with the memory for one version. After a switch, one request every 5 s kept the old version out, and its bulk job stood still past its deadline.

**Cause.** A version with only bulk work ranked below any that had been asked for, however near the deadline.

**Fix.** A bulk job claims memory once it has only twice the time that it needs. It still gives way to requests that have been accepted. Refusing the switch was rejected, since a night's job would then block a rollback.

**Test.** `TestABulkJobGetsMemoryInTime`.

**Cost.** Where the provers can't hold both versions, the other is answered busy from then until the job ends. It is also for a short while after an election, when the job's version is loaded to find its price.
