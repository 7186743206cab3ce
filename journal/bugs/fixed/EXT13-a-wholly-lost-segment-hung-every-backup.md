# EXT13. A wholly lost segment hung every backup

**Found by** an independent test of external storage.

**How it showed.** The bucket lost one segment's body, header and marker. `backup` hung, and `store give-up` timed out.

**Cause.** A lost marker was written again only if its segment was there, and that was tried until the context ended. A backup's context had no end.

**Fix.** Below the head, the marker is written from the database's hash, since it must have been there before the child was committed. Each try to examine an object has a deadline.

On the built-in stores, a segment whose file every store had lost also stopped each backup until it was given up. The backup now asks every store, and keeps the segment's remains. A store's snapshot has a deadline too.

**Test.** `TestAWhollyLostSegmentIsBackedUpAndGivenUp`, and `TestASegmentThatNoStoreHasCostsABackupOnlyItself`.

**Cost.** None.
