# EXT6. A damaged model file stopped every backup

**Found by** an independent test of external storage.

**How it showed.** One piece of an inactive version failed its checksum. `backup` wrote nothing, even into a new folder.

**Cause.** The read's error ended the reading of the ledger.

**Fix.** A damaged file counts as a missing one ([EXT5](EXT5-a-missing-model-file-stopped-a-backups-updates.md)).

**Test.** `TestABadModelFileCostsABackupOnlyThatFile`.

**Cost.** None.
