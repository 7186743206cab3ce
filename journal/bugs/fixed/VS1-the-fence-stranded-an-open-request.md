# VS1. The fence stranded an open request of 0.1.0

**Found by** an independent test of the fixes to the stores.

**How it showed.** 0.2.0 had once run on data of 0.1.0 with an open request. `store migrate` said to let 0.1.0 finish it, but that release was shut out. No release had this bug.

**Cause.** [Any keyring](../../older-programs.md) shut 0.1.0 out, and 0.2.0 had made one.

**Fix.** Storage that has not been migrated is fenced only once no request is open.

**Test.** `TestAKeyringStrandsNoRequestOfTheFirstRelease`, on both kinds of storage.

**Cost.** None.
