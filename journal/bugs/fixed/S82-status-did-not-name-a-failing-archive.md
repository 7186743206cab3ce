# S82. `status` did not name a failing archive

An independent tester noticed this bug beside [O42](O42-a-failed-disk-spoiled-every-round.md).

**How it showed.** Only a store's archive could not be written. `status` said that no majority confirmed that store's state.

**Cause.** The wait for the archive used up the time for the check of health. The comparison of states then failed at once, and its error hid the archive's.

**Fix.** In that case `status` gives the archive's error, which names the file and what the disk said.

**Test.** `TestHealthSaysWhyOnlyTheArchiveIsBehind`, in `internal/storage/store/builtin/server`.

**Cost.** None.
