# DES9. A new term waited without limit for its measurements

**Found by** a review of the design of 0.3.0.

**How it showed.** If the read of the saved speeds got no answer, a new scheduler did no work until its watchdog's two minutes were over.

**Cause.** The term gives its reads 10 s, but the measurements were read under the term's own context.

**Fix.** Each read of a measurement gets 10 s. The term then measures afresh.
The review also said that a prover's call has no limit of its own. That is so, and was left. By reading, the scheduler ends each call with its term and gives it two minutes to send, the link's pings end a call to a dead host, and a task's call ends when the task is taken back.

**Test.** `TestATermDoesWithoutMeasurementsThatCannotBeReadOrSaved` hung before the fix, until we stopped it after 25 s.

**Cost.** None.
