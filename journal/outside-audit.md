# An audit from outside, and witnesses

## The problem

An audit needed the operator's certificate and master key, or a copy of a store with the weights in it. It read the whole log whatever the period, which at ten years is out of reach.

## What an auditor is sent

| Option | |
|---|---|
| Each outcome with its receipt and inclusion file, as tenants get them | About 2 KB a result, and the gateway decrypts and hashes all of it. No list of paths shows that a sparse tree has no other leaf |
| A new format with the rows in the clear | A second reader of segments to keep right |
| **The stored segment, and the keys of its sections** | 200 to 300 bytes a result. Each key is a hash of that segment's seed, so it opens no other. The audit's checks are the same code |

A twin of release 0.1.0 is tied to its original by the ring, which an auditor lacks. So the gateway sends the original while it can.

## Finding the period

The entries are read through tiles, and searched by time. Our first thought was an ordinary search by halves. Its places depend on the log's length, so an operator whose times go back could have
two audits disagree about where January ends, and hide what lies between. The search now goes by the bits of the answer, and the next audit follows the times from the last one's checkpoint.

A deletion's notice lies after the period, perhaps by years. The keyring notes its segment, as a hint that the audit checks.

## Witnesses

Storing cosignatures would need an owner among the gateways. But a witness says how much of the log it has, so each gateway asks for itself and stores nothing. The cost is that an audit fails while a witness that it requires is down.
The list of witnesses lies among the tokens, with a MAC, so that no store can make the gateways call an address.

litewitness 0.9.0 cosigns in `test/operating`, on both kinds of storage and across a restore.

## Memory

A million results took 3.3 GB on 32 cores. An audit held the outcomes of 256 segments, which for a file have 16,384 each, and 40 bytes for every ID that it had met.
It now holds two more segments than there are cores, and only the outcomes that an acceptance names. The IDs' hashes are sorted through files, by the code that `fsck` had. Jobs' lines can't go as ranges there, since a cheat could give two lines one ID.

A real cluster, with a master key, proved jobs of 100,000 lines for a model of 49 parameters. Its segments took 165 bytes a result. The auditor had two cores of a crowded AMD EPYC, and the gateway and the store others. Each is one run.

| Results | Seconds | Core-µs each | Peak MiB |
|---|---|---|---|
| 1.2 million, before | 19.6 | 18.2 | 824 |
| 1.1 million | 15.8 | 16.7 | 296 |
| 10 million, with their jobs' acceptances | 94.5 | 15.1 | 446 |
| 20 million, in the same way | 175 | 16.5 | 1,034 |
| 2.7 million, with `GOMAXPROCS=32` | 26.8 | 18.8 | 2,058 |

Memory now follows the cores and the segments' size. The live heap stayed under 200 MB through the first ten million, whose segments had up to 33,000 results. It reached 510 where they grew to 81,000, and was under 300 at the end.
At that rate 50 million would take 7 minutes. The gateway and the store took 1.9 core-µs a result. Smaller segments cost more, since each has a seal to verify.

## A period, beside the stores

`audit --dir` read all of history, whatever the period. It now computes the tiles from the stores, and takes the same path. One minute of those ten million took 2.7 s, where it took 80.
It gives up what the audit from outside does: an ID's outcomes in two periods, and a first audit's verifying of all that its head covers. So its head is now the period's last segment. The fix of [KN10](bugs/fixed/KN10-a-periods-audit-misses-an-earlier-outcome.md) later took the first back.

The whole audit stays, for a folder and for `--dir` with no period. It goes on past a lost segment, where a tile needs all 256 headers. It also serves while the log ends in the future, since the times then can't find a period.
