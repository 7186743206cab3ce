# CL8: fetch exited 0 with part of a file

An independent test of the clients found it.

**How it showed.** `submit` was killed after the network had accepted `night.0`, and before the folder had it. `fetch` there exited 0 with 100,000 of 250,000 claims.

**Cause.** A folder with no record fell back on the network, which doesn't know how many jobs there should be.

**Fix.** The folder gets a mark before the first upload, and `fetch` then never falls back. So a `submit` that was refused for a conflict is no longer followed by a `fetch` of the other job's scores. Python now warns when a job is fetched with no folder. That case is KN9, and is open.

**Test.** `TestAJobIsWhatWasAcceptedAndNotItsName/AnAcceptanceThatNeverCame`.

**Cost.** None.
