# ZS3. A go-on gives up a finished job

An independent test of the fixes to the stores found it. YO7's fix caused it, and **it is open**.

**How it shows.** A job is open in the log that a go-on keeps. Lines of the same tenant, version and class have since expired, and the job has then finished. It answers 410, though its lines can be read.

**Cause.** The go-on forgets each open job that an expired segment may have decided. Its later lines then find no record.

**Options.** We have built none. To keep a job that later segments name is unsafe by itself: it may have expired, and another job taken its name, whose results it would then show, as in EX2. Counting the expired lines would rule that out for some jobs, but needs a pass over all the later bodies before the first commit.
YO7's fix stays, since without it an expired job is scored again.

**Test.** `TestAGoOnKeepsAJobThatFinishedAfterAnotherHadExpired` is expected to fail.
