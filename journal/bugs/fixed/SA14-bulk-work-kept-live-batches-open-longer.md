# SA14. Bulk work kept live batches open longer

`TestBulkWorkHardlyMovesLiveWaits` showed this after the fix of SC6, and was then loosened. An independent review objected. Beside bulk work the median live wait grew by 6.3%, where 5% is allowed.

**Cause.** We had guessed that bulk tasks slowed live ones. But proving took no longer: all of the increase came before the batch closed. Bulk work makes stacks more frequent, so the forecast of a live batch fell, and the batch stayed open for twice the difference.

**Fix.** The forecast goes by the headway that there would be with no bulk work.

**Test.** That test has its form of 0.2.0 again, and its draw gives 3.2%. Twelve draws give 0 to 6.3%, with a mean of 3.4% where it was 4.7%. One of them is still over 5%, where four were. One step of the simulation is 1.6%.

**Cost.** Live batches beside bulk work are a little smaller.
