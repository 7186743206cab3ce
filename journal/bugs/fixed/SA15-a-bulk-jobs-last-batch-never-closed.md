# SA15. A bulk job with a near deadline was late

An independent test of the core sent jobs with the soonest deadline that was accepted, and 7 of about 100 were late. A simulation then showed one that waited for 14 s beside a light load.

**Causes.** A batch that is not full waits for the pacer, and on a small fleet live batches keep that in debt for ever. And admission left no time for a stalled task, or for the wait for a stack.

**Fix.** Within a deadline of its job's end, a bulk batch closes as if it were full. Admission takes a stall and that wait from the job's time. The same test then had none late of 68.

**Test.** `TestABulkJobWithTheSoonestDeadlineThatIsAcceptedIsOnTime` and `TestABulkJobWithTheSoonestDeadlineOutlastsAStall`.

**Cost.** A bulk job needs a deadline that is at least 5 s later.
