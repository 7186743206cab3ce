# CLI12. A relay never read a topic that was made anew

**Found by** an independent test of 0.3.0's clients.

**How it showed.** The relay repeated a warning for ever, kept its partitions, and scored nothing.

**Cause.** It waited out every error that Kafka marks as retriable. The library stays with the first topic that it saw, so `UNKNOWN_TOPIC_ID` never passes.

**Fix.** A session lasts only as long as its topics. That error, in a fetch or a commit, ends the session, and the relay begins another. If the topic is still missing, it exits 1.
The relay also looks for new partitions every 15 s, where it took five minutes.

**Test.** The step "the topic is made anew" of `TestHistories`, in test/relay. It failed on the old relay.

**Cost.** A request for metadata every 15 s.
