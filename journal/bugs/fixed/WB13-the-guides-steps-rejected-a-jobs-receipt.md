# WB13: the guide's steps rejected a job's receipt

An independent test of the pages found it.

**How it showed.** `verify --request` rejected a true receipt of a job's line.

**Cause.** The protocol matches a line's request only for a caller who names the job, and the guide left `--id` out.

**Fix.** The guide has `--id`, and the refusal names it with the ID. Taking any job's line would be ZK4, so the steps without `--id` are still refused.

**Test.** `TestAFileIsSubmittedAsJobs` follows the steps.

**Cost.** None.
