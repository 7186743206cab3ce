# YX5. A go-on succeeded under a retired master key

An independent test of the fixes to the storage found it.

**How it showed.** The cluster's folder and the stores' disks were put back from before `keys replace master-key`. `store go-on` exited 0 with no warning, and the retired key opened a later backup. If only the operator's folder and the disks were old, no gateway could then start.

**Cause.** The retirement was recorded only in what had gone back. A go-on also took an old folder as proof that the storage was not as old.

**Fix.** A retirement goes in the user's copy of the restrictions too, as a revocation does, and a go-on reads that. If the folder's retired key opens the stored keys, the go-on exits 1, and says what to do. It can't mend that by itself, since it has no later key.

**Test.** `TestAGoOnFailsIfTheFolderHasGoneBackPastAMasterKeyWithTheStores`, in `test/storage`.

**Cost.** One small file in the user's folder.

**What is left.** Nodes don't read the user's copy. So a whole cluster that is put back, and started with no go-on, runs under the key that it had then.
