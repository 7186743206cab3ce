# TC4. One expired line hid a job's other results

**Found by** an independent test of the core.

**How it showed.** A job's first lines passed the retention while its later ones were seconds old. Its results answered 404, and `fetch` got nothing.

**Cause.** The answer ended at the first expired line without saying where to go on, and the client always begins at the first line.

**Fix.** That 404 has `expired_lines`. The client skips so many, yields the rest, and still ends with `ErrExpired`. `submit` and `fetch` keep what is left and exit 1, unless that would replace more results than it brings.

Without the input, a folder ties the results to its claims by one digest of all the lines. A gateway could avoid that check by calling one line expired. So `fetch` in that folder refuses, and says to run `submit` with the input, which checks each line.

Keeping every line until the job's last is due was the other option. The log expires as a prefix, so one tenant's slow job would then delay everyone's deletion.

**Test.** `TestAJobsExpiredLinesHideNoOthers`, `TestExpiredLinesHideNoOthers` and `TestAJobsLinesExpireOneByOne`.

**Cost.** None.

**What was left.** A job that had expired whole still hid its file's others, until NL2.
