# OP8. A backup that overlapped an expiry failed its audit

**Found by** an independent test of the operator's tools.

**How it showed.** `backup`, `fsck` and `restore` exited 0. An audit said that outcomes were gone with no record of their expiry.

**Cause.** The stores thinned a segment after the backup had read their state, and before it had copied that segment.

**Fix.** The copy sums up what its segments lack. If its keyring does not account for that, the state is taken again, and only the new segments are fetched. After five tries the command saves what it has, and fails.

**Test.** `TestABackupThatOverlapsAnExpiryHasItsKeyring`.

**Cost.** Such a try reads the folder once more.
