# NC1. A scheduler took a reused ID for the request that had expired

An independent test of the core suspected it, from the code.

**How it showed.** A scheduler hears nothing of the stores while a request is decided, expires, and has its ID used again. It then proves the old claim, again and again.
No wrong result is stored, since the stores compare each outcome's header with the open request's. But they refuse the whole stack each time, so the new request gets no outcome, and those beside it are held up.
A job that took an expired job's name was planned with that one's version, class and time of failure.

**Cause.** A listing's request or job counted as known if its key was.

**Fix.** The scheduler also compares the times of acceptance. If they differ it ends its term, and the next starts from what is open. Replacing the one request was rejected: batches in flight, loaded lines and the planner's jobs all go by the key.

**Test.** `TestAnIDThatIsUsedAgainUnseenGetsItsOwnResult` and `TestAJobDoesNotGetTheVersionOfAnExpiredOneOfItsName`.

**Cost.** An election, when a scheduler has lagged by a whole retention.
