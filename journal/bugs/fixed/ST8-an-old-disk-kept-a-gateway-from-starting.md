# ST8. An old disk kept a gateway from starting

**Found by** an independent test of the stores.

**How it showed.** After the master key was replaced, one store was down and another had an old disk. A gateway exited at each start, and said that the data was under another master key.

**Cause.** That of [ST4](ST4-an-old-disk-gave-out-erased-rows.md). The process ended for the first keyring that it could not open.

**Fix.** A keyring that can't be opened is read again through a quorum, and only that answer counts.

**Test.** `TestAnOldDisksKeyringIsNotTakenForTheLatest`.

**Cost.** A node that really has the wrong key says so only once the stores have a quorum.
