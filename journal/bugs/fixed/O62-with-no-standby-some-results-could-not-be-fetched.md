# O62. With the standby down, finished results still could not be fetched in three cases

An independent tester found these gaps in the fix for T5.

**How it showed.** `submit` with the log's key got no result, since its inclusion file was 503. With the bucket 40 ms away, most of 24 reads at once were 503. And a gateway that had restarted served nothing, which the fix for [O60](O60-a-revoked-token-read-results-while-the-standby-was-down.md) has mended.

**Cause.** The log's leaves and cached hashes were read in a transaction. A group's markers were read one after another, and a gateway ended each read after 500 ms, since it took a database that can't commit for one that can't be reached.

**Fix.** The leaves are read with no commit, and used if the bucket has marked the last of their segments, which fixes the earlier ones. A cached hash is fixed by its name. Markers are read together. A read of an outcome gets its usual time while the database answers reads and the bucket is reached.

**Test.** `TestTheLogIsHashedWithNoStandby` in `internal/storage/store/external`, and `TestAnOutcomeIsAwaitedFromADatabaseThatStillAnswersReads` in `internal/role/gateway/contact`.

**Cost.** Reading 32 leaves takes a marker's read in place of a commit, and up to 1 s more if the bucket or the database hangs. A gateway whose primary hangs begins to refuse reads early 500 ms later than before.

**Why `/v1/checkpoint` still needs a standby.** That is no bug. It gives the latest checkpoint, so it must cover every outcome that anyone has been shown. A primary whose standby is silent can't tell whether that is down, or has been promoted and has committed more. So its head may be old, and 503 is the only true answer, as it is from built-in stores with no quorum. No promise asks for a checkpoint then, and none of our clients calls it: each inclusion file brings its own. They do call `/v1/consistency`, which had the same need for no good reason. That was [X61](X61-consistency-proofs-needed-a-quorum.md).
