# S74, S75: `restore` and `fsck` mistook where a store is

**Who found it.** S74 came from trying to break the fix for O26. An independent tester found S75, by reading.

**How it showed.** S74: a host was given a copy of the whole folder after another host's store had run from it. `restore` there said that it had restored that store too. S75: `fsck --dir` passed over a store of this host that had lost all its data, unless its address was a loopback one.

**Cause.** The first took any data for the store itself. The second knew only loopback addresses as this host's.

**Fix.** Wherever a store's folder may only stand for one that runs elsewhere, both ask whether its address is this host's. That is so of an empty `data` beside a `cluster.json`, and of a copy whose stores `up` has not all taken over. The first of these replaces the file that the fix for O26 wrote, which a kill could leave out.

**Test.** `TestAnotherHostsDataInACopyIsNotThatStore` and `TestAWipedStoreHasRunHereIfItsAddressIsThisHosts` in `internal/node/deploy`.

**Cost.** In such a folder, a store whose address is not one of its host's own, as behind address translation, must be named with `--stores`.

**Since then.** The operator names the stores, and the tests are in `internal/node/deploy/stores_test.go`. See [one-history.md](../../one-history.md).
