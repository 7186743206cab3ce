# AC11. A raised rate had no effect on jobs

An independent test of access raised a tenant's rate from 1 to 100,000. Its next job was still told to wait 4,997 s.

**Cause.** A job's lines were turned into a time once, at the rate of that moment.

**Fix.** The count keeps the lines, and a raised rate shortens their time.

**Test.** `TestAJobsLinesCountAtARaisedRate`.
