# UO3. On PostgreSQL, `fsck` after `model retire` ended `redundant` for good

An independent test of the operator's tools found it.

**How it showed.** `fsck` said "No damage". `status` then named an object that had never existed as lost, and no restart ended that.

**Cause.** Any absent file of a published version counted as lost, until that version was seen to have all its files. A version whose weights are gone never has. A gateway's search for one of its names could do the same.

**Fix.** Such a version needs only its card. A cluster that has recorded the false loss forgets it by itself. The built-in stores keep no such record.

**Test.** `TestARetiredVersionHasLostNothingButItsCard`.

**Cost.** None.
