# A file beyond a gap displaced the head of a whole archive

**How it showed.** One store had segment 1, and a segment 3 of another history. Another had all three. `store go-on` failed, and the sound store stopped, with the advice to move its data aside. An independent review of the fix of S26 found it.

**Cause.** Both pledged three segments, and the round took the first store's. It follows a file's chain only if the file lies beyond every whole archive, so it took this one for committed.

**Fix.** If an archive with no gap reaches the same number, the round goes on from that archive's head.

**Test.** `TestGoingOnPrefersAWholeArchiveToAFileOfTheSameNumberBeyondAGap` in `internal/storage/store/builtin/server`.

**Cost.** None.
