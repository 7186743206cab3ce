# S95. What the fixes for S74, S75 and X50 left

An independent tester found three cases. None lost data.

**Fixed.** A spare copy that was put where the live folder had just been stopped both from running. `up` passed over a spare that is known to be older only among the user's earlier folders, and now does so for the folder's own origin too. The test is `TestASpareCopyWhereTheLiveFolderHasJustBeenDoesNotStopIt`, in `internal/node/deploy`. It costs nothing.

**The other two.** If the whole folder is copied to the same path on another host, `restore` there also restores, and names, a store that runs elsewhere. That looks just like a store of this host behind a translated address, and to pass over one of those would be worse.

And if a store's lost data is replaced by its folder as `init` left it, `fsck --dir` says that it has not run on this machine, and finds no damage. That looks just like a store that is yet to start, or that runs from another folder of this host.

**Fix.** No command guesses. `restore` and `fsck --dir` take all the stores of a cluster that is laid out on one host, and otherwise those that `--stores` names.

**Test.** `internal/node/deploy/stores_test.go`, and `restore.txtar` in `cmd/sliceproof`.

**Cost.** One more flag on several hosts. `fsck --dir` fails on a cluster that has never run.
