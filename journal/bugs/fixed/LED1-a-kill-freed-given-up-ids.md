# LED1. A kill freed given-up IDs, and one got two results

**Found by** an independent test of other tests' leads.

**How it showed.** After `kill -9` of every store and the loss of one file, `store give-up` freed the segment's IDs. Another claim got such an ID, and two gateways served two results for it.

**Cause.** The index is saved every 256 segments, and the state kept the IDs of only 32. And a gateway answered from its cache of released results, whatever had been given up.

**Fix.** The state forgets no ID that the proposer's index has not saved. A lease tells of each loss, a gateway then drops its caches, and the command outlasts the earlier leases before it frees anything. See [the design](../../gone-is-one-state.md).

**Test.** `TestAKillAndALostFileFreeNoID` and `TestEveryCallAgreesOnWhatIsGone` failed before the fix. `TestSegmentsGoAndComeBack` has running gateways on both kinds of storage.

**Cost.** The state holds the IDs of 288 segments in place of 32. `store give-up` takes 1.25 s longer.
