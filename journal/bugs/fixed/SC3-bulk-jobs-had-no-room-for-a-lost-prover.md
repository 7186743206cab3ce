# SC3. Bulk jobs had no room for a lost prover

An independent test of the scheduler sent the largest bulk job that was accepted, and killed the faster of two provers. Little over half of it was done in time.

**Cause.** Bulk admission counted on the whole fleet.

**Fix.** It counts on what the loss of the largest zone or prover would leave, less the other classes' load. The bound on later standard work and floods still counts on the whole fleet, since it would otherwise refuse them for hours in a healthy cluster. So a loss that follows such a flood can still make a job late: see [KN28](../KN28-later-live-work-can-make-a-bulk-job-late.md).

**Test.** `TestAnAcceptedBulkJobOutlastsTheLargestProverOrZone`. `TestABulkJobThatIsDueSoonGoesFirst` demanded the old admission. Its deadlines are now half as long again, and the job must still end in the old time.

**Cost.** With three equal zones, at least a third less bulk work is admitted for a given deadline, and with two provers at least a half. In one run of two provers with a deadline of 90 s, 28,291 lines fitted where 75,527 had, and beside a light live load 15,483 where 57,357 had. That is less than a standard job gets. What is admitted runs as fast as before.
