# O2. `restore` said that it had restored a store on another host

An independent tester found this bug.

**How it showed.** Two stores had been replaced, and ran on other hosts. `restore --accept-loss` in the operator's folder exited 0 and named all three. Nothing was undone.

**Cause.** `store replace` removes the founding marker from the operator's copy of a store's folder, and a store with no marker was taken to be on this host. Nor was it asked whether it ran ([O8](O8-a-restore-in-a-copy-passed-beside-running-stores.md)).

**Fix.** In the operator's folder, a store that has been replaced is on this host only if its address is.

An independent tester found that `up` in a host's copy takes the marker away too, with the same effect (O26). The address now decides for a store whose `data` is empty there. See also [S74](S74-restore-and-fsck-mistook-where-a-store-is.md).

**Test.** `TestAReplacedStoreIsWhereItsAddressIs` and `TestAStoreThatRunsFromACopyIsWhereItsAddressIs`, in `internal/node/deploy`.

**Cost.** A replaced store that runs from the operator's folder, behind a translated address, must be named with `--stores`.

**Since then.** The operator names the stores, and the tests are in `internal/node/deploy/stores_test.go`. See [one-history.md](../../one-history.md).
