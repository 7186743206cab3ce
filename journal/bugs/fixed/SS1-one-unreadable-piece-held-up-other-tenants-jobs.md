# SS1. One unreadable piece held up other tenants' jobs

An independent test of the core had the bucket lose one piece of a bulk job. Other tenants' jobs then waited 30 s on an idle cluster. In simulation, many lost pieces made them late.

**Cause.** A read of a missing object is retried for 30 s. A bulk batch waited without limit for lines that were on their way, and a large job's read kept the others from being loaded.

**Fix.** Nothing waits over 5 s for a read. A tenant with a read that hangs is loaded last, no tenant has over 16 reads in a budget, and retries have a budget of their own.

**Test.** `TestReadsThatHangHoldUpNoOtherTenantsJob`.

**Cost.** The job whose piece is lost still waits until the piece is put back.
