# DO8. On many hosts, `fsck --dir` ran nowhere

An independent test of the operator's tools found it.

**How it showed.** On a store's host it exited 2, for want of `admin/`. The operator's folder has that, and none of the data.

**Cause.** It asked the cluster with the operator's keys.

**Fix.** With `--stores` and no `admin/`, it asks with that store's.

**Test.** `TestFsckRunsOnAStoresHost`.

**Cost.** A store's host has no master key, so there it can't tell whether the keyring has every segment's key. `fsck` of a backup with `--dir`, in the operator's folder, does.
