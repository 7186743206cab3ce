# STO9. An empty store was no part of the majority that reading needs

**Found by** an independent test of the stores.

**How it showed.** One store of three was down, and another had an empty disk. The third had the result, yet every read got 503.

**Cause.** A store confirmed no lease until it had an incarnation and a state.

**Fix.** A store with no data confirms that it knows nothing, as one with an old disk confirms what little it knows. The lease is then partial. Only a minority of the stores may count so, since one of the others must have each final revocation.

**What is left.** A store or a gateway that has never met this incarnation first needs a majority that are in it. So if the store with the data restarts too, reading still waits for the missing store.
That store can't tell itself from one that a go-on has left out.

**Test.** `TestAnEmptyStoreCountsTowardsALease` failed without the fix.

**Cost.** A store that a go-on has left out, and that still runs, could grant leases together with an empty one. Both count as impaired, so that is beyond the promises, as it was with an old disk.
