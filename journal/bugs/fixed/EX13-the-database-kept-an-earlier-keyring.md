# EX13. The database kept the keyring from before the master key

An independent test of external storage found it.

**How it showed.** A base backup from after `keys replace master-key` had the earlier keyring, under no key, in its table's file.

**Cause.** PostgreSQL leaves an updated row in its page, and seldom vacuums so small a table.

**Fix.** After each change, another transaction truncates the table and writes the row again. It takes its lock with `NOWAIT`, since waiting behind `pg_dump` would stop the cluster. If that fails, the next read of the keyring tries again, within 10 s. So the upgrade also cleans a table that 0.2.0 left. `VACUUM FULL` would have kept the rows that any open snapshot can see.

**Test.** `TestNoTablesFileKeepsAnEarlierKeyring`.

**Cost.** One transaction for each change of the keyring. A dump that begins at that very moment may lack the row, which the bucket's copy then supplies.
