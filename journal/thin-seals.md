# Seals stored without their wiring's openings

## The problem

A second's wait takes three to six seals a second, at any load. Each has 149 to 178 KB, and is kept for years in every copy. The target's day has 50 million results and 1 KB for each, which is 580 KB a second.

## The choice

A seal opens two matrices, and one is its circuit's wiring, which is the same for everyone. No challenge depends on that matrix's cap, rows or paths. So a segment leaves them out, and has the queries' rows in their place.
A reader makes them again, and checks the whole seal against the hash that the segment's header already had. Receipts, the log, the segment's own hash, backups, the cold tier and erasure see no difference, since only the payload's contents changed.

| | Saves |
|---|---|
| The wiring's openings | 25 to 26% |
| 31 bits to an element | 3.1% of the rest |
| **Both** | **28%**: 108 to 128 KB a seal |
| The other caps, which follow from the paths | 2% by count. Not built |

Only stacks of up to eight units are thinned. A larger one's seal is shared by many more results, and each kind costs a gateway 3 to 5 MB.

**Only a seal that verifies is thinned**, so what is left out is under the wiring's root. At first that was a second check of each seal, which took 5 ms of a request's way. Now the scheduler's one check also notes the rows.

**Reading takes 3 ms more** on one core of a Zen 5, once for each segment and gateway. Verifying the seal became 4 ms quicker [at the same time](stack-speed.md), so the two together are no slower than before. A gateway makes the wirings when it starts, in under a core-second.
Its peak is then 174 MiB, where it was 66. Keeping their codewords would save most of the 3 ms, for 300 MB.

## What pins the wirings

A verifier needs only a wiring's root. A reader of thin seals needs its columns, which come from recording the stack's verifier. So a later change to the recorder or to a gadget could make stored results unreadable. That has happened to kinds 1 to 16, which were never thinned.

| Option | Why not |
|---|---|
| Store each wiring in the cluster, as a blob or in a segment | Recovery, backups, expiry and losses would all have to know of it, and one lost blob would take years of receipts with it |
| Thin a segment only when it goes to the cold tier | That tier is optional, and PostgreSQL with S3 has none |
| Carry the wirings as data now | They still change until the formats are frozen |
| **Record them, and have a test hold every later release to the same bytes** | Chosen |

`TestEveryThinKindsWiringCanBeMade` checks each root, and the hash of what a made-up thin seal is restored to. A release that changes the circuits must first write the old wirings out as data.

## The day

The scheduler's count of stored bytes gives these rates, for the six versions of the scene in-line with a target of 1 s:

| Requests a second | Machine | KB a second | GB a day | Whole seals would make it |
|---|---|---|---|---|
| 5 | Four cores of a Zen 5, one run of 60 s, with seals 5% longer than now | 344 | 30 | 41 |
| 300 | A quiet Zen 3, two runs of 14 s | 700, 710 | 61 | 82 |
| 300 | The same, while its host held it back, in four runs | 830 to 1,890 | 72 to 163 | |

The day's other work adds 210 bytes a result, or 10.5 GB, of which the rate at 300 already has 5.4. Its seals are shared by thousands. If there is one every four seconds, which is a guess, they add 3.7 GB.

| The in-line versions are | GB a day | KB a result | With whole seals |
|---|---|---|---|
| At 5 a second all day | 44 | **0.9** | 1.1 |
| At 300 a second for half of the day, and at 5 for the rest | 57 | **1.1** | 1.5 |
| At 300 a second all day | 70 | **1.4** | 1.8 |

**So thin seals pay, and the day still misses 1 KB by a tenth to two fifths.** The 60M model's in-line calls are not counted, and would add a seal or two a second.
The budget leaves 3.5 seals a second. At 300 a second the Zen 3 makes 5.4, in stacks of about three of the six versions. Stacks of all six, as often for each version, would meet the budget. They would have to be as quick as those of three are now.
Beyond the caps, nothing else in a seal can be made again: the rest is random masks, and hashes of them.
