# CL10: the guide's steps rejected a job's receipt

An independent test of the clients found it.

**How it showed.** `verify --request` rejected a true receipt of a job's line.

**Cause.** The protocol matches a line's request only for a caller who names the job, and the guide left `--id` out.

**Fix.** `salt` adds the field `line_of_job`, which other verifiers ignore, and `verify` takes the ID from it. For any other file the refusal names `--id`, since taking any job's line would be ZK4.

**Test.** `TestAFileIsSubmittedAsJobs` follows the steps.

**Cost.** None.
