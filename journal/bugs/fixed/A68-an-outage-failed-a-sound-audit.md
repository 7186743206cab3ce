# A68: an outage made `audit` fail a sound archive

An independent tester found this bug at dfa11fa.

**How it showed.** The stores were out of reach for 35 s during `audit --dir`, or the command itself was paused for 80 s. It called sound segments "missing or damaged", and exited 1.

**Cause.** Each segment had one attempt of 30 s, and any error was a finding.

**Fix.** A segment that got no answer is read again once the stores can be reached. It is a finding only if it gets none then either, and they can still be reached afterwards. If they stay away, the audit exits 3 with no verdict, unless it has found a problem already. On PostgreSQL and S3 that held only for the database, until [A82](A82-an-outage-of-the-bucket-failed-a-sound-audit.md).

**Test.** `TestAnOutageIsNoFinding`.

**Cost.** A lost segment takes twice as long to report.
