# LV10: a job's remainder was not tied to the input

We found it while trying a reviewer's lead on the fix for TC4. No release had it.

**How it showed.** A gateway called a job's first two lines expired, and then sent lines 2 to 4 in place of 3 to 5. `submit` wrote each under another row's index.

**Cause.** To save memory, a run drops a job's requests once it is accepted, and keeps their digest. With some lines expired the digest can't be checked. TC4's fix took the requests to be still there.

**Fix.** A remainder stands only once the job's requests have been read again, and each line checked. A kept list is also counted whether or not it verifies, so that a shorter one never replaces it.

**Test.** `TestAJobsExpiredLinesHideNoOthers`.

**Cost.** Such a remainder is fetched twice.
