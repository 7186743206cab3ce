# EX2. After a go-on, an old job took a later job's results

An independent test of external storage found it.

**How it showed.** A job's name was used again after an expiry or a go-on. A database in which the first job was open then came back. The first file got the second's scores, and reading a line crashed the gateway.

**Cause.** A go-on matched a segment's lines to a job by its name alone.

**Fix.** The segment that has a job's first lines now has the job's record beside it, and that replaces a record which differs. With none, as under 0.2.0, first lines from an incarnation that the database never saw go to a lost job, as do lines that don't fit. An expired segment ends the open jobs that it may have decided. The gateway sizes its index of lines by the runs too. [The design](../../old-databases.md) has the options.

**Test.** `TestAnOldJobTakesNoLaterJobsLines`.

**Cost.** One more write to the bucket, beside the header's, for each segment in which a job begins.
