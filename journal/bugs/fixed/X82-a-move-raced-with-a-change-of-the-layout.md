# X82. A move raced with another change of cluster.json

An independent tester suspected this bug.

**How it showed.** In a test, a change of tenants that ran beside a move put the stores back in `cluster.json`.

**Cause.** The move rewrote that file without the folder's lock.

**Fix.** It takes the lock.

**Test.** `TestAMoveWaitsForAnotherChangeOfTheLayout`, in `internal/node/deploy`.

**Cost.** None.

**Since then.** The move in place is gone, with this fix and most of its tests. See [one-history.md](../../one-history.md).
