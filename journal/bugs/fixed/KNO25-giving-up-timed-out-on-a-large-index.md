# KNO25. `store give-up` would time out on a large index

**Found by** a reading of the journal's admitted limits. Nobody ran it at that size.

**How it showed.** Past some hundred million IDs the command could never give up a segment that is not yet cold.

**Cause.** A store found a lost segment's IDs by one pass over its whole index, within a call of one minute. It made two passes for each segment, and no segment could enter its index meanwhile.

**Fix.** Each call takes the pass about four million IDs further, in steps between which the index can grow. The command goes on while the stores make progress. One pass serves all the lost segments of a hundred, and both the search and the burial.

**Test.** `TestLostSegmentsShareOnePassInSeveralCalls` uses the new steps, so it was not run before the fix. `BenchmarkGather` took 284 ns an ID on a crowded machine, which is five minutes for a billion.

The same report says that no store can join once the versions have 650,000 files. [That](../../what-grows.md) has another cause, and is still so.
