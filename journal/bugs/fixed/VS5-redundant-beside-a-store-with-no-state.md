# VS5. `status` said redundant beside a running store with no state

**Found by** an independent test of the fix of [ST9](ST9-redundant-beside-a-store-with-no-segments.md).

**How it showed.** Each running store's `state` folder was deleted in turn, with `redundant` in between. After a restart the ledger was gone.

**Cause.** The spot check read only the archive's files. Pebble goes on with files that have been deleted.

**Fix.** It also looks whether the files of the state and of the index are there. If one of the state's is not, the store checks all of that at once.

**Test.** `TestHealthFindsWhatARunningStoreHasJustLost`.

**Cost.** A look at each table's name, at each `status`.

**What is left.** Damage within those files shows only in the scrub.
