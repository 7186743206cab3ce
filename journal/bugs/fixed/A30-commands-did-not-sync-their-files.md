# A30. `prove` and `extract` did not sync their files

**How it showed.** An independent review cut the power after these commands had exited 0, and their files were lost. It listed this as a loose end, with no ID.

**Cause.** They used `os.WriteFile`, and so did `model commit --card`, `model generate` and `page`.

**Fix.** All of them use `durable.Overwrite` or `durable.Stream`, which sync the file and its folder. These write in place, because a user may name a link or a pipe.

**Test.** `TestCommandsSyncTheFilesThatTheyWrite` in `cmd/sliceproof`. It reads the source for unsynced writes, and cuts no power.

**Cost.** `prove` makes two syncs for each receipt. A folder that it makes is now for its owner alone.
