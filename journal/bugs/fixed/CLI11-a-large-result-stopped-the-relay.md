# CLI11. A result of over 1 MB stopped the relay, whatever the topic allowed

**Found by** an independent test of 0.3.0's clients.

**How it showed.** A result with its receipt had 1.3 MB, and the topic allowed 8. Each relay exited 1. So it did for a header of 1 MB, and for a dead letter with no key in a compacted topic.

**Cause.** The library's own limit of 1 MB was left as it is, and nothing compared a record with it.

**Fix.** The relay reads each topic's `max.message.bytes`. A result that only its claim's key and headers make too large is a dead letter. One that is too large by itself is the topic's fault, and would be so for every claim:
the relay then exits 1, and names the setting. Every dead letter has a key, and is cut to a pointer if it does not fit.

**Test.** `TestEachFaultIsLaidOnItsOwner/TheTopicsLimitsHold`, which failed on the old relay.

**Cost.** A relay that may not describe a topic's settings takes Kafka's default.
