# STO1. Putting the newer disks back lost accepted work

**Found by** an independent test of the stores. Another, of the leads that earlier tests had left, found its second half (LED2). Release 0.2.1 has it too.

**How it showed.** Most stores returned to older disks, and a gateway stopped them. The operator put the newer disks back, as the guide says. The cluster stayed stopped, and after a go-on an accepted request got 404 and a finished job 410.
In LED2 one store of four had never gone back, and was only slow to start. It joined the stopped stores, and deleted the only state that had the request.

**Cause.** The stores that had gone back committed in a higher term. A recovery and a join went by Raft's order alone, so that log beat any number of newer disks.

**Fix.** A state can now tell exactly whether it has made another's promises. A recovery overrules a log that lacks a proven one, and waits for the operator if both sides have made promises.
A store that has more than the voters stops them, and holds a recovery. No store joins stopped voters. [The decision](../../disks-that-go-back.md) has the options and the argument.

The same mistake had three more forms. The disks were put back before any gateway had noticed. The store with the later state was only cut off, and was still voting.
And a gateway did not notice stores that had gone back and then made as many other acceptances.

**Tests.** `TestPuttingTheNewerDisksBackLosesNothing`, `TestTheOnlyStoreThatHasNotGoneBackLosesNothing`, `TestTwoHistoriesWithPromisesWaitForTheOperator` and
`TestStoresThatHaveGoneBackAndMadeAsManyOtherChangesStop` failed before the fix. `TestEveryScheduleOfDisksThatArePutBack` is the model.

**Cost.** The state keeps about 40 bytes for each restart of a store that a promise follows. A join makes one more call, and a follower one every five seconds or more. A store that restarts while the cluster is stopped does not vote until that is resolved.
