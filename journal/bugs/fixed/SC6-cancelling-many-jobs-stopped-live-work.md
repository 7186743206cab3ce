# SC6. Cancelling many jobs stopped live work

An independent test of the scheduler cancelled 18,000 jobs, and another tenant's live requests took up to 61 s.

**Cause.** Up to 8,192 reads were in flight, and the end of each went through all the open jobs twice, under the term's lock.

**Fix.** The end of a read only records its lines, and leaves the rest to the next tick. At most 64 such reads are in flight. Jobs' admissions, which also go through all the jobs, wait for the lock one at a time.

**Test.** `TestCancelledJobsAreReadAFewAtATime/many`.

**Cost.** A job's next read begins up to 25 ms later. A tick still goes through all the open jobs once.
