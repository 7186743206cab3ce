# `fsck` found no damage in stores that had lost their results

**How it showed.** It exited 0 for a store whose whole archive was gone, and for an only store that had been killed and had lost every segment.

**Cause.** A store with no archive was taken for one on another machine, and the state was never compared with the archive.

**Fix.** A store is left out only if it has not run on this machine, and the command says so. A stopped store must have the segments and blobs that its state names, in their places or staged.

**Test.** `TestFsckFindsThatAStoreHasLostItsResults` in `internal/storage/store/builtin/server`, and `cluster.txtar` in `cmd/sliceproof`.

**Cost.** `fsck` also exits 1 for a store that was stopped while it lagged behind its peers.
