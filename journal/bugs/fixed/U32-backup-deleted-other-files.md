# `backup` deleted files that were not its own

**Who found it.** An independent tester.

**How it showed.** A backup to the folder `b[1]` deleted the state of the backup `b1` beside it. Any backup deleted a file such as `state-filings.pdf` in its folder.

**Cause.** The command removed old states by a pattern, which had the folder's own path in it, and took any ending.

**Fix.** It removes only names of the form that it writes. Every pattern of the stores is now matched within its folder, whose name is taken literally. A store's start had removed leftovers in the same way.

**Test.** `TestABackupDeletesNothingButItsOwnOldState` in `internal/storage/store/builtin/server`.

**Cost.** None.
