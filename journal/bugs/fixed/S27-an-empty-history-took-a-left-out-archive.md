# A restart took back the outcomes of a store that had been left out

**How it showed.** The stores went on without the first one, from a history with no segment. All three restarted before anything was decided, and an outcome that had been undone was served again.

**Cause.** A round counts the archive of a store from another incarnation as empty, and goes on from the real head of the longest archive. When all were empty, it took the first store's, even if that one did not count.

**Fix.** Among archives of the same length, the round takes one that counts.

**Test.** `TestARestartTakesNothingFromAStoreThatWasLeftOutOfAnEmptyHistory` in `internal/storage/store/builtin/server`.

**Cost.** None.
