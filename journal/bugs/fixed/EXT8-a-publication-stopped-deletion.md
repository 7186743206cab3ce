# EXT8. A publication of all tables stopped deletion

**Found by** an independent test of external storage.

**How it showed.** With `CREATE PUBLICATION … FOR ALL TABLES`, IDs expired and no body left the bucket.

**Cause.** The table `tallies` has no key, and PostgreSQL refuses to delete from a published table whose rows it can't name. Thinning deletes a segment's tallies first.

**Fix.** Migration 15 gives the table `REPLICA IDENTITY FULL`. A deletion that fails for another reason is still only logged, and does not show in `status`.

**Test.** `TestAPublicationOfAllTablesStopsNoDeletion` tries a deletion from every table, so it covers later ones. It failed before the fix.

**Cost.** Under `wal_level = logical`, each deleted tally is logged whole.
