# SH1: a damaged shelf is not loaded again

A prover keeps a large model's constants [on its disk](../../shards.md). If a block there was damaged, each task that read it failed, and the scheduler gave the task to another prover. No result was wrong.
But the prover went on offering that version until it was restarted. This was found by reading.

## The fix

The file now remembers its first failure. With each poll's orders the prover drops a version whose file has failed, and loads the version again.
Looking at a task's error would have missed the reads that warm a key, and a task turns a panic into text in three places.

`TestAVersionThatTheDiskHasDamagedIsLoadedAgain` overwrites a block under a loaded version. The task that meets the damage still fails, and a disk that damages every copy makes its prover fetch the model again each time.
