# T2: with no quorum, a log of 32 segments gave no inclusion file

**Who found it.** An independent tester.

**How it showed.** With one store lost and another restarted, a gateway served a receipt but answered 503 for its inclusion file. So `submit` fetched no finished result. The tests of S4 had shorter logs.

**Cause.** The hash of a subtree of 32 segments or more was first looked up in the stores' cache, and then written there. Both calls waited for a quorum.

**Fix.** A store that has no leader answers from its own state, which is safe because each value is named by a hash that fixes it. And the log can do without the cache: a call that fails or takes 2 s is given up, with the others
of its kind for 10 s, and the hash is computed from the segments. If no store that is left has a running voter, that means reading the whole log once, over as many calls as it takes.

**Test.** `TestAnInclusionIsServedWithoutAQuorum` in `internal/role/gateway`, and `TestTheLogsCachedHashesAreReadWithoutAQuorum` in `internal/storage/store/builtin/server`.

**Cost.** A gateway keeps 4,096 more hashes. If the cache takes over 2 s to answer, the gateway reads segments that it could have spared.
