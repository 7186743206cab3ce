# REC3. A job of mixed lengths holds up other tenants' bulk work

**Found by** an independent check of clients' records. It is open.

**How it shows.** A job of 50 claims waited for the whole of another tenant's 60,000, which had 2 or 64 lines each.

**Cause.** A job is loaded until the queue of its mean length has a batch. If no line has that length, it is loaded until the memory is spent, and each loaded line has its place.

**What would cure it.** Count a job's loaded lines over all its version's classes.

**Test.** `TestAJobOfShortAndLongLinesIsLoadedOneBatchAhead` is marked as expected to fail.
