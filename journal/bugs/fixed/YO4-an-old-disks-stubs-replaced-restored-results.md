# YO4. An old disk's stubs replaced the restored results

An independent test of the operator's tools found it.

**How it showed.** A cluster with a cold tier was restored with another bucket, or none. A store came back with its disk from before that, and `status` said redundant. The other two lost their disks in turn, and copied its stubs. The results then got 503 for good.

**Cause.** A stub counted as a copy wherever it led. No store looked for the packs of the stubs that it started with, or that it was given, and nothing turned a stub back into a file.

**Fix.** A stub counts only if the store's own bucket lists its pack. The scrub lists each hundred once after a start, and the store is not sound while it knows of a stub that leads nowhere. It fetches such a segment from its peers, and drops the stub.
A store that catches up takes stubs which it can't follow only if no peer gives more. It can't refuse them, since it must catch up while the bucket is down.

To set all stubs aside at each new incarnation would be shorter. But every go-on would then index years of stubs again, and it would miss a bucket that is changed with no restore.

**Test.** `TestAnOldDisksStubsDoNotOutliveTheirBucket`.

**Cost.** One listing for each hundred cold segments, at each start and when they are fetched.

**What is left.** While the bucket does not answer, a stub is believed, as before. A listing does not show that a pack is damaged: reads and `fsck` do.
