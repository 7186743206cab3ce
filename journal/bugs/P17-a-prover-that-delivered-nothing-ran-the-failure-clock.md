# P17: a prover that delivered nothing ran the failure clock through an outage

An independent check of the promises found this bug in the fix for C37.

**How it showed.** The only honest prover was paused beside one that stalled or lied. All six accepted requests failed.

**Cause.** Only the time under a ban was left out, and a prover that delivers nothing is rested, not banned.

**Fix.** While a prover that was delivering is away, for up to forty deadlines, one that is late with a task or has been rested does not count. Leaving out only the rested ones failed, since a stalling prover is rested too late. The test then showed that the honest prover, once back, was not given the task that it had dropped. It now gets a spare copy (K2). A scheduler that was elected after the loss does not know of it.

**Test.** `TestAProverThatDeliversNothingFailsNoRequestWhileTheOtherIsAway`.

**Cost.** After the loss of any prover, a request that nobody can prove may stay open for forty deadlines.
