# FXE2. Release 0.3.0 went on over a migrated bucket, and accepted work was lost

**Found by** an independent test of the [copies of open work](../../copies-of-open-work.md), before their release.

**How it showed.** A migrated cluster accepted a request. Its database was then emptied, or went back to before the migration, and 0.3.0's `store go-on` exited 0. The guide says that earlier releases refuse the storage.
The request answered 404 from then on, even after this release's go-on.

**Cause.** The database's format was lost with it, and the bucket's fence stopped only the releases before 0.3.0. So 0.3.0 began an incarnation with no copies, and a repair reads only the last incarnation's.

**Fix.** From the migration on, the bucket's keyring also has a text before it, which 0.3.0 can't decode. Its go-on and its restore read the keyring before they begin an incarnation.

**Test.** `TestTheLastReleaseCannotGoOnWithoutAMigratedBucketsOpenWork` failed before the fix.

**Cost.** The object `keyring` has a new form, and the earlier ones are still read. Release 0.3.0's message is only "cannot unmarshal". A bucket that has lost its keyring has no fence, as before.
