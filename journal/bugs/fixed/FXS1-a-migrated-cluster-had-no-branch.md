# FXS1. A migrated cluster had no branch until a store restarted

**Found by** an independent test of the fix of [STO1](STO1-putting-the-newer-disks-back-lost-accepted-work.md), which had caused it. No release has it.

**How it showed.** Stores with hosts of their own were upgraded, and released a result. They went back to snapshots from before the upgrade, were migrated again, and took other work.
The gateway that had released the result then answered 404. Release 0.3.0 stopped the stores there.

**Cause.** Such stores start on the earlier format, where a Barrier has no branch, and keep running after the migration. So both histories were in branch 0, and the comparison of the archives' heads had been removed.

**Fix.** The last step of a migration first commits a Barrier with a branch.

**Test.** `TestAMigrationEndsInANewBranch` failed before the fix. It checks only that a branch begins. The whole case was rerun by hand, with 0.3.0's program.

**Cost.** One commit in a migration.
