# O8. A restore in a copy of the folder passed beside the running stores

An independent tester found this bug.

**How it showed.** `restore` in a copy of the folder, as in a drill, made the live gateways start afresh for a minute. With the gateways off it exited 0, while the stores ran on with newer results.

**Cause.** The command did not ask the stores that it was restoring whether they ran. It trusted their locks, which were those of another folder.

**Fix.** It asks every store, before it tells any gateway, and refuses if one that it is restoring answers.

**Test.** `TestARestoreInACopyOfTheFolderRefusesBesideTheRunningStore`, in `internal/storage/store/builtin/server`.

**Cost.** If a store's own address is silent, it must be named with `--without` even on its own host. A drill must be run where it can't reach the cluster.
