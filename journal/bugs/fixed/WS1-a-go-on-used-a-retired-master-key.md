# WS1. A go-on from an old folder put a live cluster under a retired master key

An independent test of the fixes to the stores found this. No release had it.

**How it showed.** The operator's copy of the folder was from before `keys replace master-key`. `store go-on` asked for `--master-key`. Given the present key, it put the stored keys under the retired one. No gateway could start, and the retired key read later results.

**Cause.** [UO4's fix](UO4-a-go-on-left-the-keys-locked.md) took any keyring that the folder's key did not open for an old one. But either of the two may be the older.

**Fix.** A folder never decides alone which master key is the cluster's. A go-on asks the stores which keys are retired, and leaves the keyring alone if the folder's is among them. It also needs the named key to be on record as retired, since 0.2.0 recorded nothing either way.

**Test.** `TestAnOldFolderBringsNoRetiredMasterKeyBack`, in `test/storage`.

**Cost.** Disks from before a key that 0.2.0 replaced still need a backup and a restore. The refusal says so.
