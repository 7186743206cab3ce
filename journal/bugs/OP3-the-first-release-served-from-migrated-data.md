# OP3. Release 0.1.0 served from migrated data

**Found by** an independent test of the operator's tools.

**How it showed.** After a migration, the nodes were started with 0.1.0 again. Every confirmed result got 404, and a spent ID took a second outcome. Back on 0.2.0, what 0.1.0 had confirmed meanwhile got 404.

**Cause.** Only a Raft command that it had yet to apply stopped 0.1.0, and a finished migration leaves none.

**Fix.** A store whose state has a keyring puts an entry in its folder that 0.1.0 refuses. It does so when it starts, applies entries, or installs a snapshot or a backup. [The design](../older-programs.md) has the options.

**Test.** `TestAClusterOfTheFirstReleaseIsMigrated` starts each store with 0.1.0's own binary.

**Cost.** 0.2.0 refuses that entry too, so it must be deleted before a store goes back to that release.
