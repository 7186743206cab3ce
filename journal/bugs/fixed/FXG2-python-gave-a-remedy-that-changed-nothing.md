# FXG2. Python gave a remedy that changed nothing

**Found by** an independent test of the fixes for lost outcomes.

**How it showed.** One of a job's segments was given up. `job.scores()` raised `Refused` with "Run submit again", and did the same after another `submit`.

**Cause.** The words were the command's, whose `submit` fetches too. Python's only sends.

**Fix.** The message names `client.job(name).scores()`, which raises `Incomplete` with the other rows' scores.

**Test.** `test_a_job_with_lines_that_are_gone_names_a_call_that_gives_the_others` was not run before the fix. It mocks the command's answer.

**What is left.** Those scores are verified, but Python can't tie them to the rows, and warns of that. A `Job` would have to keep its rows.
