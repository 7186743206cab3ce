# The speed of stacks and seals, with the same proofs

## The problem

In `bench --scene in-line` a stack took 850 ms and its seal 325, out of a second. [Protocol 9](protocol-9.md) makes both smaller. This page is about proving and checking the same bytes sooner.

Two machines were used, and they differ by a factor of two. The Zen 5 has AVX-512, and was shared with a load of 50 to 170 on 32 cores, so its runs repeat only within a fifth. The Zen 3 has AVX2, and was quiet.
**The scene's slow figures were mostly the Zen 3's**, as far as we can tell: that baseline names only an EPYC. On four quiet cores of the Zen 5, twelve units took 160 ms and their seal 90, before any change.

## Where the time went, and the limits

This is b047f788 on one quiet core of the Zen 5, in ms, for twelve units. At 3.5 GHz that core does 13.7 integer instructions of 512 bits a ns, of which 6.9 may be products. With multiply-adds of doubles among them it does about 8.

| Part | Stack | Its limit | Seal | Its limit | How the limit is counted |
|---|---|---|---|---|---|
| Hashing | 166 | 136 | 97 | 27 | 2.9M permutations of 47 ns. 2.9M blocks of SHA-256, at 2,030 instructions for sixteen |
| Encoding | 36 | 15 | 35 | 15 | 7 instructions a symbol |
| Constraints | 123 | 27 | 33 | 9 | 380 instructions for sixteen cubed cells, and 3,000 for sixteen gates |
| The bus | 71 | 23 | 20 | 6 | 2,400 instructions for sixteen fractions |
| Running and laying out | 52 | 25 | 19 | 9 | Each hash twice, and 10 ns a gate |
| Grinding, claims and the rest | 45 | 25 | 39 | 25 | Grinding at 47 ns, and four passes over the columns |
| **All** | **493** | **251** | **243** | **91** | Memory is not counted, and the last two rows' limits are rough |

## What each change gains by itself

Each commit was timed on one core of the Zen 5, in turn, five times: `BenchmarkStack` for six units. A cell is the median and the range, in ms. The second half has AVX-512 turned off.

| | Stack | Checking it | Seal | Verifying it |
|---|---|---|---|---|
| b047f788 | 345 (299–390) | 19.7 (18.5–20.6) | 270 (252–292) | 8.6 (6.8–9.1) |
| SHA-256 (a734e7f2) | 347 (311–388) | 19.4 | **221** (203–285) | 9.1 |
| Constraints (321c902c) | **306** (292–361) | 18.6 | 221 (197–263) | 8.8 |
| Checks and gates (1012318a) | 326 (292–424) | **12.4** (10.0–13.8) | 209 (199–223) | **4.3** (3.8–4.8) |
| AVX2: b047f788 | 548 (463–722) | 30.7 (23.3–33.7) | 460 (375–559) | 7.3 (6.8–8.9) |
| Constraints | 489 (424–581) | 23.3 (20.9–28.6) | 439 (360–472) | 7.9 |
| Checks and gates | 454 (385–562) | **11.9** (9.7–14.9) | 418 (354–437) | **4.3** (3.6–5.7) |

- **SHA-256.** The port to Go 1.27 had made each rotation three instructions, and nothing showed it. A rotation by a vector is one. The compiler also joins logic into `VPTERNLOG` only for signed lanes.
  With the schedule between the rounds, and the conversion in the loads, an element takes 0.97 ns where Poseidon2 takes 7.2. With the counts in registers it took 1.45, since they spilled.
- **Constraints.** The second round is a cubic in the first challenge, so it comes from four lines in the base field. The gates' products start there too. Columns are read by pages, pages of padding are passed over, and later rounds fold in place.
  In one profile before and one after, it went from 1.74 times the bus's time to 1.20. We had counted on 0.55 of the time and not 0.7: a third of what is left waits for memory.
- **Checks.** A check of a slice, a join or a stack puts its hashes off until arithmetic needs one, so all of an oracle's Merkle paths share vectors. A receipt keeps the plain backend, since its trees are of SHA-256. It gains from pooled wires, and from gates that are computed in place.
- **Laying out.** The gates' columns are committed where they lie, and cells are dealt in vectors. By count that is 3% of a stack. It was not timed apart.

## Threads

We guessed that waking cores was dear, and tried eight ways on the Zen 3 (34e4dfbb): waking them one by one, only for enough work, by a loop's last time, and spinning for 50 to 500 µs.
**None saved more than the runs' spread**, except that spinning for 300 µs on 32 threads saved a sixth of the wait for an eighth more processor time. Threads add about 35% however they are woken. So we now put that down to shared cores and to caches, which was not measured.

The number of threads does matter. This is `BenchmarkSteps` for three of the scene's versions at c0785553, as the median of three runs, in ms and core-ms:

| Threads | Three slices, in turn | Their stack | Its seal |
|---|---|---|---|
| 1 | 177 | 268 | 236 |
| 4 | 126 / 253 | 122 / 361 | 103 / 300 |
| 6 | 130 / 258 | 121 / 374 | **88** / 315 |
| 8 | 145 / 260 | 140 / 375 | 98 / 320 |
| 12 | 162 / 251 | 159 / 365 | 125 / 300 |
| 32 | 165 / 254 | 161 / 361 | 140 / 305 |

With 32 threads a seal had only two cores at work. That machine's kernel packs threads that run briefly onto few processors, and a loop waits for its last.

So we gave each loop of a sealer six cores (c084708c), and ran the scene in-line at 300 a second with and without, three times each. **It gained nothing, and was taken out.**
In the one pair in which the host held nothing back, a seal took 138 ms and a result 26 core-ms either way. In the first pair the host took two fifths of the time, and a seal took 221 and 219. The second pair was disturbed unequally.
Why a seal takes 138 ms there, where on six cores alone it takes 88, was not traced. A stack likewise took 160 and not 121.

## Against the budget

The budget was 250 ms for a stack, 120 for its seal, and 2 core-seconds for those with all their slices. On the Zen 3, in the scene, a median request's stack now takes 160 ms and its seal 138. Three members with their checks take about 1 core-second.
Most of that gain is protocol 9's, and from stacks of three and not six. This page's changes took about a sixth off a stack and a tenth off a seal with AVX2, and a quarter off a seal with AVX-512. The ranges of the stacks, and of the seals with AVX2, overlap.

## What lost

| Tried | Result |
|---|---|
| Poseidon2 on sixteen integer lanes (4c21d8b3) | 56 ns against 47 for doubles, and equal when the core is shared. The doubles run at the 8 instructions a ns above |
| Keeping the wirings of members and of small seals encoded (ac9af1a8) | At most 2% of either in four pairs, for 17 MB a unit and 40 MB a kind |
| Encoding rows for SHA-256 by cache lines, with AVX2 (dcffc52b) | 7% of the rows' hashing. The SHA instructions are 62% of it |
| Reading the columns ahead, for SHA-256 with AVX-512 | No gain |
| Reserving the room of transcripts and tapes | A seventh less garbage, which is under 1% of the time |

These were only counted. Running a member as soon as it arrives would save 5 ms, since all else needs the whole stack. Masks take 2 ms of a seal, so making them ahead is not worth a store of secrets.
A fused kernel for the later rounds would save 4% of a stack, on one family of processors.

## What stands in the way

- **Hashing is about 40% of a stack, and at its kernel's limit.** Only fewer committed cells would help, and over half of those are gates.
- **A small proof is about 450 loops in a row.** Replaying the measured loops on five ideal cores, with 40 µs to wake each, gave 75 ms for a stack of 245 core-ms, and 66 for a seal of 215. The bus and the constraints are a third of that, and no other part has over 8 ms, but for the commitment.
- **Checks on a request's way take about 40 ms on the Zen 3**: 7 for a prover's own slice, 12 for the stack, and 6 for each of three checks of the seal. The first keeps an honest prover from being blamed for a proof that fails, and the second keeps a sealer from being blamed for a bad stack.
  Starting the seal beside that second check would save its 12 ms. It needs a way to take back a sealer's failure.
- **The other roles have no peak.** At 150 requests a second on the Zen 5, a result cost the stores 3.3 core-ms, a gateway 2.0 and the scheduler 1.6. Proofs were an eighth of the gateway and a quarter of the scheduler, before the scheduler's two checks of a seal became one. The rest is calls, system calls and the ledger.
