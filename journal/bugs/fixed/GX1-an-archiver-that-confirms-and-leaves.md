# GX1. An archiver that confirms a commit and leaves is not seen

**Found by** an independent test of the fix of FA1. It is older than that fix, and was open in 0.2.1.

**How it showed.** The setting was `ANY 1 (*)`, the role lacked `pg_read_all_stats`, and the standby's link had stalled. A named archiver confirmed each commit, and was cut off before the gateway looked at the followers.
A request got 202, and 404 after a failover. A proxy had to time six such disconnections in a row: with one or four, the call got 503. With the grant it always did.

**Cause.** `replicate` judges by a list of followers that it takes only after the wait. A list from before it would narrow the gap, and not close it.

**Test.** None yet.

**Cure, in 0.3.0.** Both of its conditions are [refused](../../strict-postgres.md), and the end of a wait is no longer evidence. `TestSettingsThatHideWhoConfirmedACommitAreRefused` shows the refusals.
