# S73: a second move closed a database that had just opened

**Who found it.** An independent tester, by reading.

**How it showed.** Two moves ran from two copies of the folder. The second found the database unfinished, the first opened it and exited 0, and the second then began to load it again. It served nobody until a move was run to its end.

**Cause.** The look and the first step were two transactions, and nothing tied them together.

**Fix.** `StageOnce` takes its first step only in the incarnation in which it looked. Opening begins a new one.

**Test.** `TestASecondMoveDoesNotCloseADatabaseThatHasOpened` in `internal/storage/store/external`.

**Cost.** The second move fails, and passes when it is run again.

**Since then.** The move in place is gone, with this fix and most of its tests. See [one-history.md](../../one-history.md).
