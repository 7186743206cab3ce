# O64. `restore` claimed other hosts' stores whose data the operator had deleted

An independent tester found this way around the fix for [O2](O2-restore-claimed-a-replaced-store.md).

**How it showed.** The operator shipped the stores, and deleted `store-*/data` in the operator's folder. `restore --accept-loss` there exited 0 and named all three stores. Nothing was undone.

**Cause.** A store with no `data` was taken to be on this host whatever its address, so that a wiped store behind a translated address would not be passed over. In the operator's folder the two look alike.

**Fix.** In that folder, `restore` refuses if neither a store's address nor an archive in its data shows that it is here. A move to external storage takes such a store to be elsewhere. `--stores` settles the doubt.

**Test.** `restore.txtar`, in `cmd/sliceproof`.

**Cost.** A wiped store that runs from the operator's folder, behind a translated address, must be named with `--stores`. The refusal says so.

**Since then.** The operator names the stores, and the tests are in `internal/node/deploy/stores_test.go`. See [one-history.md](../../one-history.md).
