# VS4. A tenant's GET shut 0.1.0 out of its own cluster

**Found by** an independent test of the fixes to the stores.

**How it showed.** One new gateway was started beside those of 0.1.0 on PostgreSQL, with no migration. After a GET of a job there, the old gateways answered 503 for good. No release had this bug.

**Cause.** Reading a job made the first keyring, which [shuts 0.1.0 out](../../older-programs.md). So did sending a known request again.

**Fix.** A keyring is made only for something that is to be encrypted.

**Test.** `TestTheIDsOfTheFirstReleaseStaySpent`.

**Cost.** None.
