# T70: strangers make a light tenant's requests busy

This bug is open. An independent tester found it in the last check of the promises.

**How it shows.** Strangers open 3,000 connections a second to a gateway of one core. A tenant that sends four requests a second had 14 of 184 answered busy, and on idle cores 11 of 156. They came in one stretch of about 4 s. None was late.

**Cause.** We have not found it. The same scene passes with an earlier build, of 55c9ff5, so a later fix has probably caused it.

**Fix.** None has been tried.

**Test.** The scene `strangers` of the second checker. `make check-promises` runs it, and expects it to fail.
It passes on an AMD EPYC, most lately with all of 191 requests accepted. But [so does release 0.1.0](../refusals.md) there, so nothing shows that a change has fixed it.
It passed again on five cores of a Xeon, as G23's flood did three times, so there was no failure to trace.
