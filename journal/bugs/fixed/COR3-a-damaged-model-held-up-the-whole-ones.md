# COR3. One damaged model held up the whole ones

**Found by** an independent test of the core, in stage 1.

**How it showed.** The bucket flipped one bit in an active model's weights. After a restart, other models' requests and publications waited for a minute. Two damaged models could take both of a prover's places for loading.

**Cause.** The scheduler tried a damaged file again for a whole minute, while it held the prover's one turn to download. It then answered with an error that the prover tries again for ever. A damaged manifest was tried for ever too.

**Fix.** A damaged file is a loss at once. The scheduler tells the prover of it as of a missing one, so the prover gives up its place and tries later. A turn is still held through an outage of the bucket, in which no other file could be read either.

**Test.** `TestADamagedFileIsNotWaitedFor` failed before the fix. Only the finder's script covers the scheduler's part.

**Cost.** None.
