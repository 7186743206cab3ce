# TO11. A second restore dropped an accepted request

An independent test of the operator's tools found it.

**How it showed.** One ID was open in two backups, for two requests, more than a retention apart. After both were restored, it got 404.

**Cause.** The second restore kept the first's request as already known, and then dropped it as expired.

**Fix.** The backup's open requests and jobs replace the database's.

**Test.** `TestASecondRestoreKeepsARequestWhoseIDWasUsedAgain`.

**Cost.** None.
