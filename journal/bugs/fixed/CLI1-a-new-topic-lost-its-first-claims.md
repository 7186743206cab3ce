# CLI1. A topic that was made anew lost its first claims

**Found by** an independent test of 0.3.0's clients.

**How it showed.** The topic was deleted and loaded again while the relay waited for the cluster. The new topic's first 50 claims got no result and no dead letter.

**Cause.** The broker files a transaction's offsets under the topic's name, so the old topic's offset landed on the new one.

**Fix.** Each offset is stamped with its topic's ID, and one with another stamp is dropped when its partition is assigned. An offset with no stamp is believed, since the operator or 0.3.0 has set it.

**Test.** The step "the topic is made anew beside a batch" of `TestHistories`, in test/relay. It failed on the old relay.

**Cost.** None that we could see.
