# OP3. Release 0.1.0 served from migrated data

**Found by** an independent test of the operator's tools.

**How it showed.** After a migration, the nodes were started with 0.1.0 again. Every confirmed result got 404, and a spent ID took a second outcome. Back on 0.2.0, what 0.1.0 had confirmed meanwhile got 404.

**Cause.** Only a Raft command that it had yet to apply stopped 0.1.0, and a finished migration leaves none. A second `store migrate` believed the keyring, which said that all was encrypted. The stores met a plain segment, emptied their index, and met it again.

**Fix.** A store whose state has a keyring puts an entry in its folder that 0.1.0 refuses. It does so when it starts, applies entries, or installs a snapshot or a backup. [The design](../../older-programs.md) has the options.

Where 0.1.0 has already run, `store migrate` reads the headings since the last migration, and encrypts the plain segments that it finds. It first has the keyring say that some IDs are in the clear, so their results can be read even if it stops there. Each store makes its index again when the keyring's count of encrypted segments rises. Until then, one that has met such a segment answers 503 and names the command.

An ID that got a second outcome can have only one answer. It keeps the one that the later release gave, and the twin lists the other as overtaken. Leaving that to the index would have let the two kinds of storage differ. An audit fails on such a twin, as it should.

**Test.** `TestAClusterOfTheFirstReleaseIsMigrated` starts each store with 0.1.0's own binary. `TestWhatTheFirstReleaseWroteAfterAMigrationIsRecovered` runs all three releases in turn.

**Cost.** 0.2.0 refuses that entry too, so it must be deleted before a store goes back to that release. A second `store migrate` reads every later heading.

**The rest.** The second migration failed for good at a late segment whose tenant had since been erased, or whose time had expired, because no key was left for it. Its twin now lacks those parts from the start, as it would once thinned.
`TestATwinLacksWhatHasNoKeyAnyMore` shows that.
