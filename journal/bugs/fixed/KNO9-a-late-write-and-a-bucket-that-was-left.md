# KNO9. A late write emptied restored packs, and a go-on used a bucket that the nodes had left

**Found by** an independent reading of what [VS3](VS3-a-left-out-store-emptied-restored-packs.md) and [DO7](DO7-a-go-on-used-a-bucket-that-the-nodes-had-left.md) had left.

## The cold bucket

**How it showed.** A store was paused just after a majority had confirmed its incarnation. A restore undid the expiry that the store was applying. The store woke, and its write emptied the restored pack.

**Cause.** The write was unconditional. A condition alone would not do: a restore left an equal pack as it was, and equal bytes have an equal ETag.

**Fix.** A store reads the pack's version before it has its incarnation confirmed, and writes only over that version. Each pack ends with its writer's incarnation, so a restore gives other bytes to every pack that it takes on. Earlier releases don't read that far.
A bucket that ignores conditions is as exposed as before.

**Test.** `TestColdTier`, "a write on its way thins no restored pack", failed before the fix.

**Cost.** A store reads a pack once more when it moves or thins it. A restore from a folder writes each pack once, and used to write only those that differed.

## The bucket that was left

**Cause.** A go-on compared its bucket only with those that the nodes of its own folder name. If only the nodes' hosts had a replica's URL, it gave up the replica's newer results.

**Fix.** The database records the URL through which each segment is stored, and a go-on compares its own bucket with that one too. It can't if the database is from before the move, or the other bucket is out of reach.

**Test.** The second half of "a go-on refuses a bucket that the nodes have left", in `test/storage`. It was not run without the fix.

**Cost.** One URL in the state's row.
