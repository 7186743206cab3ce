# What only grows

The tokens once outgrew a reply, and stopped a cluster. So we went through the other tables, replies and records, for 2,000 tenants and ten years with no retention.
We assume 6,000 jobs a day, two segments a second, and 200 names with a new version each week. That makes 22 million jobs, 630 million segments and 104,000 versions.
The sizes of the catalog, a file, a grant and a job were measured on made-up records. The rest is arithmetic, and no cluster was filled.

| What | Each takes | Its limit | In ten years | At the limit |
|---|---|---|---|---|
| Ended jobs' records | 0.5 KB of the log, and as much of the index | The disk, or a bucket | 11 GB each | They [are filed](filing-jobs.md), so no snapshot has over 32 for long |
| Open jobs | 23 µs of the scheduler's every second | Had none. Now 25,000 | Up to 2 million were allowed | Busy ([SA17](bugs/fixed/SA17-open-jobs-had-no-bound.md)) |
| Open jobs' pieces, in a store's inventory | An item for up to 2 MiB | A million items | Up to 16 million were allowed | Busy at 512 GiB. Uploads that are not yet jobs have only their tenant's bound |
| Open lone requests | 2 KiB, or their size | 480 MiB | Don't grow | Busy |
| Versions in use, in a grant | 253 bytes | Was 1 MiB. Now 64 | 200 to 20,000 | 260,000 ([SA18](bugs/fixed/SA18-a-grant-outgrew-its-reply.md)) |
| Names whose switches are logged | Up to 139 bytes | Was 512 KiB. Now none | 200 to 20,000 | [SA19](bugs/fixed/SA19-many-names-stopped-every-switch.md) |
| Versions, in the catalog | 110 bytes once retired | 256 MiB. A decoded map once had only 131,072 entries | 11 MB | 2.4 million. The files, below, fill first |
| Canaries, in the catalog | 92 bytes a tenant | The same | At most 37 MB. A plain switch ends them | 1,400 names with a canary for every tenant. Nothing refuses that yet |
| Versions' files, in a store's inventory | 102 bytes: one for a retired version, and one for every 4 MiB of others | 64 MiB | 11 MB | 650,000 files, or 2.5 TB of models that are not retired. A store could then not join. Nothing refuses that yet |
| Active versions, in the check of a switch | 68 bytes | 1 MiB | 200 | Past 15,000 the check of room is skipped |
| Switches' IDs | Under 100 bytes | The disk | 10 MB | |
| Versions' measured costs | One cached value | The disk | 104,000 | |
| The log's cached hashes | About 150 bytes for 128 segments | The disk, and a backup's memory | 0.7 GB | |
| The keyring | Grows with each erasure | 16 MiB | At most 2,000 erasures | 8 KB each would fit |
| Segments, the index of IDs, usage | See [flat costs](flat-costs.md) | The disk, or a bucket | | New work is refused |

Each gateway reads the whole catalog four times a second. At 104,000 versions one reading took half a second of a crowded core, so the last years would need more cores. A reply of only the changes would cure that.
