# IM10: job cancel missed open jobs

An independent test of the clients found it.

**How it showed.** Once `night.0` had expired, `job cancel night` found no job.

**Cause.** The search stopped at the first number that was not found.

**Fix.** If the first is missing, the tenant's listing gives the others. `fetch` says that only a part is left.

**Test.** `TestAJobIsWhatWasAcceptedAndNotItsName/TheFirstJobHasExpired`.

**Cost.** A name that has no job costs a listing.
