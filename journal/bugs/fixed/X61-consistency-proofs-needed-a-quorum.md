# X61. A restarted gateway gave no consistency proof without a quorum

This was found by reading what else shares the limit of `/v1/checkpoint` in [O62](O62-with-no-standby-some-results-could-not-be-fetched.md).

An independent tester found it too, as T30, and saw that the wait for many outcomes failed in the same way on external storage.

**How it showed.** While the stores had no quorum, or the database no standby, a gateway that had restarted answered 503 to `/v1/consistency`. A client with the log's key believes a result only under a checkpoint that is consistent with its own, so it could not finish, though the result and its inclusion file were served.

**Cause.** The gateway checked the larger size against the end of the log, which only a quorum can tell it.

**Fix.** If it can't learn that, it reads the segment of that number. Only a committed segment is served by its number, so the log is then at least that long. If there is none, the answer is 503 as before, and never the 400 that would tell a client of a fork. On external storage a gateway that can't commit also follows the log as far as the bucket has marked it, which is what the wait for many searches.

**Test.** `TestARestartedGatewayProvesConsistencyWithNoQuorum`, in `internal/role/gateway`, and `TestTheMarkedLogIsFollowedWithNoStandby` in `internal/storage/store/external`.

**Cost.** With no quorum, such a call reads one more segment, and its 503 can come 2 s later.
