# UL12: fetching again deleted receipts

A second independent test of the clients found it.

**How it showed.** Some of a job's lines had expired, and the client now had the log's key. Its 100,000 receipts became 83,616.

**Cause.** Only the receipts that passed this run's checks counted as kept.

**Fix.** That of [LV10](LV10-a-jobs-remainder-was-not-tied-to-the-input.md). A sibling: a run with no key replaced a list that had inclusion files by one with none. It now leaves a sound list alone, unless it has more results.

**Test.** `TestAJobsExpiredLinesHideNoOthers`.

**Cost.** None.
