# UL8: a job that was found again had no marks

A second independent test of the clients found it.

**How it showed.** `client.job(name).scores()` gave an empty `saturated` for an unknown category, and nothing had warned.

**Cause.** Only the object from `submit` knew, since the folder must say nothing of a claim.

**Fix.** `submit` warns itself, as the command does. A job that has no rows says that it has only the receipts' marks.

**Test.** `test_a_job_that_is_found_again_does_not_say_that_nothing_was_clamped`.

**Cost.** None.
