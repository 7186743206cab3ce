# `fsck` called a store that had just been restored damaged

**Who found it.** An independent tester.

**How it showed.** Between `restore` and the first start, `fsck` exited 1, and said that the index could not be opened.

**Cause.** A restore leaves the index for the store to build, and `fsck` demanded one of every stopped store.

**Fix.** A store that is marked as restored need not have one yet.

**Test.** `TestFsckPassesAStoreThatHasJustBeenRestored` in `internal/storage/store/builtin/server`.

**Cost.** None.
