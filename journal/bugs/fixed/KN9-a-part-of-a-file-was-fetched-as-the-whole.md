# KN9: a part of a file was fetched as the whole

A review of 0.2.0's own notes found it.

**How it showed.** `submit` stopped after the first of a file's two jobs. `fetch` into another folder gave that job's results, and exited 0. `job status` said that it was done.

**Cause.** Only the sender's folder knew that more was to come.

**Fix.** The job's record says so too, by the header `Sliceproof-More`. It is a header because gateways of 0.2.0 refuse a parameter that they don't know. Guessing from a full job was the other option, and would have refused every file of exactly 100,000 rows.

**Test.** `TestNoFolderFetchesAPartOfAFileWithoutAnError`.

**Cost.** None.

**What is left.** A job that 0.2.0 sent or accepted lacks the mark. And one who has neither the claims nor the sender's folder has nothing to compare a result with, so no program could tie them. `fetch` says so, and `verify --request` can do it later.
