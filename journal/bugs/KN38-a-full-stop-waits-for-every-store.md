# KN38. After a full stop, the stores wait for one that is gone

**Found by** an independent test of what the project's own pages admitted. It is still open, and 0.1.0 waited too.

**How it showed.** All three stores were killed, and two were started. They accepted nothing until the third answered, if only with an empty disk.

**Why no fix exists.** Suppose that any two may start after a full stop. B and C do, and confirm a request. Both stop, and B's disk goes back to a snapshot from the first stop.
A and B now hold just what they held then, so they start too. The request is lost, though only one disk was. A note of a clean stop is in the snapshot as well.

| Option | Outcome |
|---|---|
| Trust every disk, as plain Raft does | The story above |
| Let only one fixed pair start alone | Every commit would need a store of that pair, and its disk may be the old one |
| Ask the gateways what they have seen | After a full stop their disks may be old too, and the one that saw the request may be gone with the store |
| Keep the log's position in the host's memory | A power cut, which is the usual full stop, takes that too |

[S4](S4-no-card-without-a-quorum.md) is the same story with A still running. `status` names the way out: an empty store in the third's place, by which the operator vouches for the other two disks.

**Test.** `TestAMajorityGoesOnAfterAFullStop` is expected to fail. `TestAFailingDiskDoesNotLetTwoStaleLogsStart` has two stores that must not start.

**In 0.3.0** [four or six stores](../even-clusters.md) go on. For three or five this is a limit, which the promises state.
