# SS3. An open request let 0.1.0 onto encrypted data

**Found by** an independent review of the fix of [VS1](VS1-the-fence-stranded-an-open-request.md), which caused it.

**How it showed.** Storage of 0.1.0 had an open request and a keyring from 0.2.0. An encrypted request was then recorded before the migration, and 0.1.0 still ran there. It would deny that ID, or take it again.

**Cause.** Any open request kept the fence away.

**Fix.** An encrypted request or segment always shuts 0.1.0 out, whichever release stored it.

**Test.** `TestAnEncryptedRequestShutsTheFirstReleaseOutBeforeTheMigration`, on both kinds of storage.

**Cost.** A request of 0.1.0 that is open beside encrypted data can no longer get its result. `store migrate` fails it explicitly, or it would block the migration for good.
