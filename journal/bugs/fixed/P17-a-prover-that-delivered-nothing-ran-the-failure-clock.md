# P17: a prover that delivered nothing ran the failure clock through an outage

An independent check of the promises found this bug in the fix for C37.

**How it showed.** The only honest prover was paused beside one that stalled or lied. All six accepted requests failed. After the first fix they still did if the scheduler changed meanwhile.

**Cause.** Only the time under a ban was left out, and a prover that delivers nothing is rested, not banned. Then only the scheduler that saw a prover go knew of it.

**Fix.** The count no longer tries to tell good provers from bad. It runs only while every prover that is not banned could be given the request's tasks, and none that has gone is still awaited.
Each scheduler saves the provers' names in its handover, and the next awaits them. An idle prover gets a spare copy of a stuck task every half deadline, whatever its record.

**Fixes that failed.** Leaving out only the rested provers failed, since a stalling prover is rested too late. Leaving out the late ones too, while one that was delivering was away, missed an honest prover
that had been rested just before it fell silent, and one that was slow to load. Once it was back, the first of those was never given the task. Stopping the count for any resting prover
kept provers that fail every task from ever ending a request at twice the deadline, so only a rest of over a deadline stops it.

**Test.** `TestNorDoesItUnderANewScheduler`, `TestNoRequestFailsBeforeEveryProverHasHadItsChance`, `TestANewSchedulerAwaitsTheProversOfTheLast`, and the scene `away`.

**Cost.** After the loss of any prover, or beside one that can't load the version, a request that nobody can prove may stay open for forty deadlines. The stores get a small write whenever a prover comes or goes.
A prover that joins, and goes again, within half a second of the scheduler's end is not awaited.
