# KN11. Erased rows stayed in given-up packs, and in twins

**Found by** an independent test of what the project's own pages admitted.

**How it showed.** A restore gave up some cold segments, and a tenant was then erased. Their packs kept its rows.
And a batch of 0.1.0 can have a row whose request had an outcome already. If that was its tenant's only row there, auditors were still given it after the erasure.

**Cause.** Thinning followed the log, which no longer leads to those packs. A twin's original needed only the keys of the tenants that have outcomes in it.

**Fix.** After each start, incarnation and erasure, a store lists the bucket, and thins the packs that are not of its log.
The original now needs the key of every tenant that has a row in it. Once one is erased, an auditor gets the twin and the notice of that erasure.

**Test.** `TestAnErasureReachesThePacksThatARestoreGaveUp`, `TestAnOvertakenRowNeedsItsTenantsKey`, `TestAnAuditorGetsNoOvertakenRowOfAnErasedTenant` and `TestATwinPassesOnceTheTenantOfAnOvertakenRowIsErased`.

**Cost.** Those listings take one call for each thousand packs, and are made only once something has been deleted. Release 0.2.0 can't audit such a twin.

**What is left.** In a twin that 0.2.0 made, the row is only withheld. Someone with the master key and the storage could still decrypt it. To mend that, the twin would have to be made again in every store, pack and backup,
and a second form under one hash is what caused [OP2 and OP4](../one-keyring.md). `TestAnOvertakenRowThatTheEarlierReleaseEncryptedNeedsItsTenantsKey` is expected to fail.
Old logs, backups and set-aside folders stay as [the guide](../../docs/guides/encryption.md#what-is-left-elsewhere) says.
