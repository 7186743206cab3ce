# EX5. One server that came back empty stopped a healthy database

An independent test of external storage found it.

**How it showed.** The URL's first server lost its disk and started afresh. The second had taken over, yet every call got 503. A primary that was made read-only did the same.

**Cause.** pgx takes the first host that can write, and stops at one that lacks the database. The nodes tried the next host only after a time-out, and the operator's commands never did.

**Fix.** A node moves on after any refusal, and from a server that is unsafe, empty, old or another cluster's. The commands try each host, and prefer one that has the tables.

**Test.** `TestAServerThatComesBackEmptyIsPassedOver` and `TestAPrimaryThatIsMadeReadOnlyIsPassedOver`.

**Cost.** While the database refuses, each node logs in again once a second. `status` may then give any host's reason.
