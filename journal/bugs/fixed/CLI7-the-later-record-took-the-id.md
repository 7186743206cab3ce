# CLI7. The later of two records took the ID

**Found by** an independent test of 0.3.0's clients.

**How it showed.** Of 200 pairs of records with one ID, the later was scored in 50 to 79, and the first became the dead letter.

**Cause.** A batch's records were all sent at once.

**Fix.** The records of one ID are settled in their order.

**Test.** `TestEachFaultIsLaidOnItsOwner/TheFirstRecordGetsAnID`. On the old relay the later record took 49 of 100 IDs.

**Cost.** A repeated record waits for the first one's result.
