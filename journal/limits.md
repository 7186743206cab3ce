# Five bugs that are limits

0.2.1 listed KN2, KN14, KN13, R2 and VC8 among its lost data and wrong answers. A design review argued that no cluster can see them. Each argument was checked by one test:
are there two runs, one harmless and one harmful, in which every node holds the same bytes and gets the same messages? If so the nodes do the same in both, and in the harmless one they must serve.

| Bug | The harmless run | The harmful run | Cures that were weighed |
|---|---|---|---|
| [KN2](bugs/KN2-stores-that-go-back-together.md) | The cluster stops at time T, and starts again later | It runs on after T, and then every disk that returns goes back to T | Wait for every gateway after a full stop: then one dead gateway stops a sound cluster, and the runs are still equal once that one has gone back too. Ask an outside service before each answer: that is one more store, and can go back as well |
| KN14 | A cluster is cut off from a machine that has burnt | That machine runs a restored copy | [None](one-history.md), short of giving up either backups or serving through a minority's loss |
| [KN13](bugs/KN13-external-storage-was-taken-on-trust.md) | A disk syncs in 5 µs | It doesn't sync | Timing the flush refuses fast honest disks. Refusing unlisted standbys stops every database behind one address, and a listed one's disk can still lie |
| [R2](bugs/fixed/R2-a-lost-job-hid-its-results.md) | Claim A was open when every copy of the database went back | Claim B was | A copy of each input in the bucket. That adds a write to the wait of every acceptance, to outlast the loss of a primary and all of its standbys, which no promise covers. The loss is not silent: the nodes stop until an operator runs `go-on --accept-loss` |
| [VC8](bugs/fixed/VC8-a-sorted-file-keeps-its-old-range.md) | A frame has the IDs 101 to 103 in order | Another frame had them, and pyarrow sorted its rows into the same file | Refuse every range named `id`. pandas makes a range of any consecutive IDs, so a sound pipeline would be refused on just the days when its IDs have no gap |

All five hold. R2 is the weakest: more copies would cure it, so it is a limit of how many copies there are, as the loss of a majority of the stores is. 0.3.1 [made those copies](copies-of-open-work.md).

One part of KN13 was no limit. Without `pg_read_all_stats`, an unlisted standby could hide a listed one that is asynchronous. [The strict rule](strict-postgres.md) demands that grant.

0.3.1 narrows [KN2](bugs/KN2-stores-that-go-back-together.md#in-031) and [KN14](one-history.md#a-bucket-that-both-copies-share).

The first four are under [Limits](../docs/reference/promises.md#limits). Their marked tests stay, since they show each limit. VC8 was stated in the guide to tables, until 0.3.1 refused such a range after all.
