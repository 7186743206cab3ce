# LD7. Release 0.1.0 served from a cluster that 0.2.0 had laid out

**Found by** an independent test of leads from earlier reviews.

**How it showed.** A gateway that was started with the old program answered 404 for a confirmed result. With every node on that program, a spent ID took a second outcome.

**Cause.** Nothing in a new cluster's state or tables was refused by 0.1.0.

**Fix.** Any storage that has a keyring [shuts 0.1.0 out](../../older-programs.md). A cluster of 0.2.0 gets that as its nodes are upgraded.

**Test.** `TestTheFirstReleaseIsShutOutOfANewClusterAndOfItsRestoredBackup`, and the end of `TestAnUpgradeFromTheOldestReleaseRollsUnderLoad`, on both kinds of storage.
`TestNothingIsEncryptedWhileTheFirstReleaseHasARequestToFinish` shows that it strands no request.

**Cost.** That of [OP3](OP3-the-first-release-served-from-migrated-data.md).
