# WB3: the live page counted a job as one request

An independent test of the pages found it.

**How it showed.** A job of 5,000 claims showed as 1 accepted. After a restart the page said that nothing had been submitted.

**Cause.** It counted calls, and each gateway keeps its counts in memory.

**Fix.** It counts requests, and says when a gateway's counts are missing or too young. A job that is refused before it is read still counts as one.

**Test.** `TestTheLivePageCountsAJobsLines` and `TestTheLivePageSaysWhatIsSoOrThatItDoesNotKnow`.

**Cost.** None.
