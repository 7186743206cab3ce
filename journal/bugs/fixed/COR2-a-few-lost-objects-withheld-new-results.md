# COR2. A few lost objects withheld every tenant's new results

**Found by** an independent test of the core, in stage 1.

**How it showed.** On PostgreSQL and S3, twelve tenants kept asking for results whose bodies were lost. Another's new results took up to 61 s.

**Cause.** A read went on trying a missing object for 8 s, and held one of the gateway's four slots meanwhile. The built-in stores' client did the same for a lost file.

**Fix.** A read that holds a slot ends once the storage says that it lacks the segment. The gateway asks again for 4 s, and holds nothing in between.

**Test.** `TestSlowOrLostSegmentsHoldUpNoOthers` uses the new marks of a read, so it was not run before the fix.
