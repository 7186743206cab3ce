# KNO1. `fetch` gave a meaningless score with no mark

**Found by** a review of what the journal admitted.

**How it showed.** After `submit --detach`, `fetch --scores` gave 0.019 for 0.968, with an empty `saturated` as in every row.

**Cause.** Only the process that has a claim knows its input's mark, and it kept that nowhere. `results.jsonl` never had it.

**Fix.** A job's line in `jobs.jsonl` lists its marked IDs. The results and the table both say whether a score is marked, is not, or is unknown. We weighed keeping the marked values too, encrypted under the salt key. But `fetch` has no key, and a regulator should see the mark.

**Test.** `TestOneTableIsOneClaimByEveryWayIn`, and `test_a_job_that_is_found_again_does_not_say_that_nothing_was_clamped`.

**Cost.** A folder now shows that a claim had some value out of range, as a table of scores already did. It doesn't show which.
