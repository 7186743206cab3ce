# FS2. A restore past a lost last segment never served

An independent test of [UO8's fix](UO8-a-lost-segment-stops-every-backup.md) found it.

**How it showed.** A backup lacked the body of its last segment. It was restored to PostgreSQL with exit 0, and every call then got 503. `store go-on` refused.

**Cause.** A bucket that lacks the head's body is taken to be behind the database.

**Fix.** The restore puts an empty object in that body's place, unless there is one. That reads as damage, which costs only its own results.

**Test.** `TestABackupWhoseLastBodyIsLostRestoresToStorageThatServes`.

**Cost.** Whoever finds the body must write it over the empty one.
