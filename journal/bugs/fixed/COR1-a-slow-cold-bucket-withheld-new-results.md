# COR1. A slow cold bucket withheld every tenant's new results

**Found by** an independent test of the core, in stage 1.

**How it showed.** The bucket took 1.5 s a call, and twenty tenants fetched old results. Another's new results took up to 83 s, against a target of 1 s.

**Cause.** A gateway read all segments through four slots, and the old reads held them.

**Fix.** A read first asks only for a segment that a store has at hand. A cold one then waits in a lane of its own, and so does its tenant's turn.

**Test.** `TestSlowOrLostSegmentsHoldUpNoOthers` uses the new marks of a read, so it was not run before the fix.

**Cost.** One more round trip to a store for each cold segment. A gateway may read eight segments at once, in place of four.
