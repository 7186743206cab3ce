# What a go-on believes of an old database

Five bugs had one cause: EX1, EX2, EX4, LD2 and LD4. A go-on took a restored database to be right about its own part of the log, and matched later segments to its open work by name.
But the bucket's segments are encrypted and thinned in place, names are used again, and a dump can lack a table.

## The derived tables

| Option | Verdict |
|---|---|
| Compare the two keyrings, and empty the index if they differ | No. Any node may have copied the bucket's keyring into the database by then. An emptied index also frees the IDs of each segment that the bucket has lost |
| Derive every table again, from every segment | No, though it is the simplest. A go-on also follows a failover that lost one commit. With a segment a second, a year is 31 million reads, while the cluster serves nobody |
| Scan the tables, and read only the segments that they put in doubt | **Chosen.** A plain ID shows by its shape, a missing tally by its number, and short usage by its sums. It keeps no progress, so it may be killed. It also mends a database that 0.2.0 has gone on from |

A first guess was that the rows of 0.1.0 show by their `header` column. They don't: a restore by 0.2.0 writes plain IDs with that column empty.

## Jobs

| Option | Verdict |
|---|---|
| Put the job's time of acceptance in the segment | No. Release 0.2.0 would encode it again without the field, and get another hash |
| Give up every open job at an incarnation that the database never saw | Kept only for what 0.2.0 wrote. A finished job would still answer 410, which was the rest of R2 |
| An object for each acceptance | No. A go-on would have to order them among the segments, and each 202 would wait for another write |
| An object beside the segment that has the job's first lines | **Chosen.** It is named for the segment's hash, so a rival's is never read. It is written beside the header, and thinned with the segment |

A job that only the bucket knows, and that had not finished, stays lost. Its version or its cancellation may have been lost with the database.

## Open work that an expired segment may have decided

Nothing in such a segment says which request it was. To keep the request may give it a second outcome, and count it twice. To drop it may lose one that was still open.
It is dropped only if an expired outcome has its tenant, version and class, so a long bulk job outlasts its tenant's live requests. Either case needs a database that is older than the retention.

## A restore

At first `restore` shared the go-on's comparison. A second independent test then found five more bugs (TO1, TO2, TO8, TO9 and TO11), in which the bucket was as wrong as the database.
A restore has something better than either: a backup that it has just read whole, and that holds all the database has. So it now forgets the log, and writes it again. Only a run that was interrupted, with the same backup, goes on where it stopped.
To check each stored segment and mend it would be quicker for a second restore, but needs a rule for every way of being wrong. The keyring is the exception, since the bucket's later segments may need the storage's own: the two are united.
