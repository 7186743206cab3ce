# KN22. Some clients had no answer for a minute on PostgreSQL

This was seen once, and has not been reproduced. [An independent check of the promises](../promises-checked.md) found it.

**How it showed.** In `together.py --seed 32 --external`, 27 requests were pending, and then not found 69 to 83 s later. That run's record was not kept.

**Tried.** We played the seed again, and set each gateway's answers beside the faults, second by second. The seed has five faults of the database within 47 s. The longest time with no answer from any gateway was about 12 s, which the longest faults last. No request expired unread, with a judge that excuses none. Six later runs, of this seed and three others, shared three cores in pairs. Their longest such time was 23 s, under a failover that began with 12 s of cancelled commits.

**Likely causes.** [R1](fixed/R1-a-gateway-stayed-down-after-a-failover.md) kept a gateway down after a failover, and under [XS2](fixed/XS2-a-busy-process-called-a-sound-database-unsafe.md) crowded cores failed sound commits. Either could have joined those five faults into one outage. Both are mended, and since [KN12](fixed/KN12-results-expired-during-an-outage.md) an outage lets no result expire.
