# LED12. A relay repeated every result once its offsets had expired

**Found by** an independent test of the leads that other tests of 0.3.0 had left.

**How it showed.** A relay was stopped for longer than `offsets.retention.minutes`. The next wrote all 30 results again.

**Cause.** A group with no offsets begins at the topic's start.

**Fix.** Each result and dead letter names its group and its topic's ID, in the header `sliceproof-group`. Before a relay joins a group that has no offsets, it reads those topics, and commits the offsets that they show.
That is done outside a rebalance, which it could outlast. A relay that may not read those topics warns, and begins at the start.

**Test.** The step "the offsets expire" of `TestHistories`, in test/relay. It failed on the old relay.

**Cost.** A new group reads its topics of results and dead letters once, whole. Results that 0.3.0 wrote, or that their own topic has deleted, show nothing, and would come again.
