# ZS2. A go-on from an old log needed the cold bucket

An independent test of the fixes to the stores found it.

**How it showed.** If the best log was older than `--hot`, a go-on did not end while the bucket was down, or lacked one of the later packs.

**Cause.** To commit a segment again, a store read its body for the jobs' lines, the versions and the classes.

**Fix.** A stub now has those too. A scheduler that follows the log no longer needs the bucket either.

**Test.** `TestAGoOnFromAnOldLogNeedsNoBucket`, which now has a job and a new version too.

**Cost.** About 60 bytes for each cold segment, and as much for each job in it. A stub that 0.2.0 made or passed on lacks them, and still needs its pack.
