# TO1. A second restore kept the wrong keyring

An independent test of the operator's tools found it.

**How it showed.** A move restored last night's backup, and then the last one. The master key had been replaced between them. Every later result got 503, and every check passed.

**Cause.** The first restore put its keyring under the new master key, with a generation of its own. That had the same serial number as the true keyring, so it stayed.

**Fix.** A restore unites the backup's keyring with the storage's. The result has the generations of both, and no key that either has destroyed.

**Test.** `TestASecondRestoreKeepsTheKeysOfBoth`.

**Cost.** None.
