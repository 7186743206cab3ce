# SH1: a damaged shelf is not loaded again

A prover keeps a large model's constants [on its disk](../shards.md). If a block there is damaged, each task that reads it fails, and the scheduler gives the task to another prover. No result is wrong.
But the prover goes on offering that version until it is restarted. This was found by reading, and no test shows it on a cluster.

The cure is to drop the version when a task fails with `scratch.ErrDisk`, so that the next orders load it again.
