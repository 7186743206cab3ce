# Q5. A late outcome decided the next job of that name

**How it showed.** It was found by reading, and then shown on both kinds of storage, though not on a running cluster. A scheduler is paused just before it stores a stack. Its successor finishes the job, the job expires, and the tenant
sends other lines under the same name and version. When the first scheduler wakes, its results become the new job's. The pause must outlast the retention.

**Cause.** The stores compare a lone request's digests with its outcome's. A line's are in a piece, which they can't read, so they compared only the job's name and version. That was enough until retention freed names.

**Fix.** A `Finish` lists when each of its jobs was accepted, to the nanosecond, and the stores refuse it for any other job. The job's number would be the natural mark, but a line does not carry it.

**Test.** The conformance case `anExpiryFreesIDsAndJobs`.
