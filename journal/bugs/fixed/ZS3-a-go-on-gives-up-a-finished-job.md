# ZS3. A go-on gave up a finished job

An independent test of the fixes to the stores found it. [YO7's fix](YO7-a-go-on-reopened-an-expired-request.md) caused it.

**How it showed.** A job was open in the log that a go-on kept. Lines of the same tenant, version and class had since expired, and the job had then finished. It answered 410, though its lines could be read.
On PostgreSQL the same befell any job whose first lines had expired, even after a go-on from an empty database.

**Cause.** An expired segment does not say whose lines it decided, so the go-on forgot each open job that it might have.

| Option | Verdict |
|---|---|
| Keep a job that later segments name | No. It may have expired, and another job taken its name, as in EX2 |
| Count the expired lines | No. In the test's own scene the counts fit both histories. It also can't say which lines expired, or how many of those failed |
| Put the job's time of acceptance in the segment | No. Release 0.2.0 would encode that again without it, and get another hash |
| Copy the records of the jobs that outlast an expiry to the blobs | **Chosen.** They are few, and say exactly what the expired segments did to them |

**Fix.** Before it thins, each store saves those *survivors* in its archive, and on PostgreSQL a node saves them in the bucket. The copy names a head, and a go-on uses it only if its log has that head.

**Test.** `TestAGoOnKeepsTheJobsThatOutlastedAnExpiry`, on both kinds of storage. It replaces the marked test, whose expiry was dated 1970 while its jobs were of today, and has that scene as one of four.

**Cost.** Every job's record is read once for each expiry or erasure, and at each start. What 0.2.0 thinned has no survivors until this release has run.
