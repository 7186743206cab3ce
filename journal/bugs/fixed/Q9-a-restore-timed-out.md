# Q9. A restore on PostgreSQL timed out

**How it showed.** Once, on a crowded machine. Its message was not kept, so it is not known which of these it met.

**Causes.** Each step made one attempt, and a new connection has 2 s, for a gateway's failover. And the first step searched the backup for an old database's open requests, inside a transaction that the server ends after 5 idle seconds.
That step and three more grow with the history, and had 30 s.

**Fix.** A step outlasts slow logins, as setting up did, and may idle for as long as it may run. Those that grow have six hours.

**Tests.** `TestSettingUpOutlastsASlowLogin`, and `TestARestoreMayTakeLongToFindTheOutcomesOfAnOldDatabasesRequests`.
