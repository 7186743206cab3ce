# ZS2. A go-on from an old log needs the cold bucket

An independent test of the fixes to the stores found it. **It is open**, and no fix has been tried.

**How it shows.** If the best log is older than `--hot`, a go-on does not end while the bucket is down, or lacks one of the later packs. `status` names the cause.

**Cause.** To commit a segment again, a store reads its body for the jobs' lines, the versions and the classes.

**Test.** `TestAGoOnFromAnOldLogNeedsNoBucket` is expected to fail.
