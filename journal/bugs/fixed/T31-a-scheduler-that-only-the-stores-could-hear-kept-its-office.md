# T31: a scheduler that only the stores could hear kept its office

An independent tester found this bug.

**How it showed.** The scheduler's gateway was cut off from the provers and the other gateway, and still reached the stores. If no request came in the first 15 s, it never resigned, and every later one was answered busy. Nor did it resign if it had yielded once and been elected again: 42 accepted requests stayed pending until the cut was healed.

**Cause.** It resigned only while it knew of waiting clients, and then on another gateway's word, or once for a gateway that was silent. All that news travelled over the link that was cut.

**Fix.** A gateway at which provers are calling, and which hears no scheduler, appeals through the stores, by changing a cached value every second. A scheduler that has lost its provers resigns when it sees that value change. This replaces the one chance for a silent gateway.

**Test.** `TestASchedulerThatOnlyTheStoresHearYieldsThoughNoClientWaits`. The tester's two cases pass on real processes.

**Cost.** One small write a second from each gateway while provers can find no scheduler, and two reads a second while the scheduler has no prover. A scheduler that is elected when it is already cut off holds its office for 30 s. One that keeps a prover is not replaced, which is [T51](T51-a-cut-off-scheduler-that-keeps-one-prover-stays.md).
