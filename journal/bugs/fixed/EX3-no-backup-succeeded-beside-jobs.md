# EX3. No backup succeeded beside jobs, once the models were slow to read

An independent test of external storage found it.

**How it showed.** With jobs arriving, and models that took 35 s to read, `backup` failed five times and gave up.

**Cause.** It hashed the models' files between its snapshot and the copying of that snapshot's pieces, which are deleted soon after their jobs end.

**Fix.** It hashes the files first, and keeps the hashes between tries. It forgets a version's if its life changes, or a file no longer matches.

**Test.** `TestABackupSucceedsBesideJobsHoweverSlowTheModels`.

**Cost.** One more listing of `models/` in each try.
