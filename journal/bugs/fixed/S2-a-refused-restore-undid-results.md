# A restore that one host refused undid results all the same

**How it showed.** `restore` passed on two hosts whose disks were lost, and refused on the third, which held a later result. When the nodes started, that result read as never accepted.

**Cause.** Each host was checked alone, and a majority of restored stores outvoted a newer one whether or not anyone had accepted the loss.

**Fix.** The mark of a restored store says whether loss was accepted. Without that it outvotes no store that is in an incarnation, and gives up no longer archive. Nor does a mark count against an incarnation that began after it. The stores then wait, and say what to run. `store go-on` in turn refuses to pass over a restored archive that is longer than the one that it would keep.

**Test.** `TestARestoreThatOneHostRefusedUndoesNothing` and `TestGoingOnDoesNotPassOverANewerBackup` in `internal/storage/store/builtin/server`; the flaw `anyMark` in the recovery model, and `TestRoundsThatMustNotStart`.

**Cost.** If a host missed a restore that accepted no loss, the stores may wait until it is restored too. The record of the incarnation has a new field.
