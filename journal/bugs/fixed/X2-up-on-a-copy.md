# `up` on a copy of the folder ran the original's nodes

**How it showed.** An operator stopped a cluster, copied its folder, and ran `up` on the copy. All that followed was written to the original, and was lost when that was deleted.

**Cause.** `cluster.json` has absolute paths, and `up` ran them whatever `--dir` said.

**Fix.** `cluster.json` names its own folder, and `deploy.Load` leads the paths into the folder that it is given. That alone would let a stale copy serve, with all of its stores old together. So `up` also refuses a copy while the original holds the data of one of its stores (`deploy.Adopt`). It can't tell a stale copy whose original has gone. A supervisor of the operator's own must be given the new paths, which any command that changes `cluster.json` writes there. An independent review broke this fix with an original that had never run (U21).

**Test.** `TestACopyOfTheFolderNamesItsOwnFiles` in `internal/node/deploy`, and `cmd/sliceproof/testdata/script/cluster.txtar`.

**Cost.** `cluster.json` gains `dir`, and in a copy `copy_of`. The original must be renamed or deleted before its copy runs.
