# UC2. A job failed while its piece was missing

An independent test of the core took a standard job's piece out of the bucket for forty deadlines. When it was back, every line failed, though nobody had tried one.

**Cause.** On an idle cluster, lines that were not loaded counted as being tried.

**Fix.** That of [SA11](SA11-a-job-that-could-not-be-read-kept-its-room.md): lines that can't be read don't age.

**Test.** `TestAJobThatCannotBeReadKeepsNoVersionOut/standard`.

**Cost.** Such lines are pending for as long as the piece is away.
