# VA5. A restore that failed near its end could not be run again

An independent test of the fixes found it.

**How it showed.** `restore` said that the database held something newer, and `store go-on` that a restore had not finished.

**Cause.** The fix for TO7 gave the database lives from the bucket that the backup lacked. The second run took them for the database's own.

**Fix.** A run that resumes the same backup does not compare the lives again.

**Test.** `TestARestoreThatFailsAtItsEndCanBeRunAgain`.

**Cost.** None.
