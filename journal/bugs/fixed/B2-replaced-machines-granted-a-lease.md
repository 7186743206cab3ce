# B2. Two replaced machines granted a lease

An independent tester found this bug in [the lease](../../lease.md).

**How it showed.** Two stores of three were cut off and replaced, one after the other, and their machines were left running. `tenant revoke` then exited 0. A gateway started from an old folder on their side, and gave the revoked token a result for 4 s, until it heard of the first replacement.

**Cause.** Raft's streams compare the stores' generations, so those machines were no quorum. A lease counted any majority of the addresses that the gateway knew.

**Fix.** Each confirmation lists the stores as its sender knows them, and a machine does not count if another knows of its successor. A successor joins only through a majority that know of it, so any majority of old machines has one that does.

**Test.** `TestAMachineThatAnotherKnowsToBeReplacedIsNoPartOfAMajority`, in `internal/storage/store/builtin/server`.

**Cost.** Each confirmation is longer by the stores' names and addresses.
