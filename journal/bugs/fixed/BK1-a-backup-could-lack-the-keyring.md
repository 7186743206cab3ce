# BK1. A backup of PostgreSQL could lack the keyring

**Found by** `TestAClusterOutlivesItsLostSegments`, which failed in one run of `make test`, and then in three of six on crowded cores.

**How it showed.** An update of a backup was refused, as if the cluster had lost something. The ledger that it had read had no keyring.

**Cause.** After each change of the keyring, its table is truncated and written again, so that the database's files keep no destroyed key. A backup reads all tables in one snapshot, and the keyring last.
In PostgreSQL a table that is truncated after a snapshot began looks empty in that snapshot. An update noticed, since the backup's earlier keyring was newer. A first backup has nothing to compare with. We did not find out whether a later check would have stopped it. Release 0.2.1 truncates the table too.

**Fix.** The backup locks the table against truncation before its snapshot begins. The rewriting already gives way to such a reader, and is tried again later.

**Test.** `TestABackupHasTheKeyringThoughItIsRewrittenMeanwhile` failed before the fix. The fix has had no second reader.
