# A member in one unit

## The problem

An in-line call can't wait for a large batch. So six versions at 300 requests a second make three to five stacks a second, of batches with 3 to 60 rows.
In protocol 8 such a batch took 3 or 4 units, and its stack and seal were three quarters of its cost. A day's cost needed those about five times cheaper.

`BenchmarkSteps` in `internal/proof` times one such stack: the six models of the scene `in-line`, two with 64 rows and four with 16. A circuit's size is given below as its hashes, gates and wide hashes. A unit holds 4,096, 32,768 and 2,048.

## What was in a member

This is the last join of a forest of 64 rows, already in one slice, counted by the function that made each row.

| Part | Hashes | Gates | Wide hashes |
|---|---|---|---|
| The proof of the ends | 4,017 | 21,209 | 773 |
| The slice's opening of its witness and links | 2,357 | 14,029 | 1,160 |
| Its opening of the key | 869 | 10,833 | 416 |
| Its sums of fractions: four values for each list in each layer | 1,275 | 7,314 | |
| Its pushforward, sent and summed | 322 | 1,934 | |
| The rest | 336 | 4,385 | |
| **All, in 3 units** | 9,176 | 59,704 | 2,349 |

Hashing the 64 rows takes 1,151 hashes. So the proof of the ends was over three times as dear to check as to do again.

## What each change gains

Core-milliseconds of that stack, on one core of a crowded Zen 5. Each cell is the median of three processes, which differed by up to a third. The provers' kernels changed too, but rows 2 to 5 have the same ones.

| | Units | Slices and ends | Stack | Seal | All, with the checks |
|---|---|---|---|---|---|
| Protocol 8, before any of this work (3aaf8417) | 19 | 356 | 1,210 | 463 | 2,187 |
| Protocol 8, with faster kernels (a9851607) | 19 | 296 | 923 | 319 | 1,618 |
| One slice, and the key's own weights (0735ef82) | 14 | 282 | 779 | 286 | 1,433 |
| Ends in the clear, one opening, wide transcripts (5f320b96) | 6 | 230 | 332 | 162 | 773 |
| Wirings at rate 1/8 (cfc8ae45) | 6 | 237 | 328 | 148 | 760 |
| Many lists, short tables, a shorter seal, and other kernels again | 6 | 166 | 313 | 157 | 690 |

**So the protocol alone made the stack and the seal 2.6 times cheaper, and with the kernels they are 3.1 to 3.6 times cheaper. That misses five.**
A lone request went from 356 to 229, of which the stack and the seal are 296 and 191.

The 3.1 is the better figure. It comes from a later set, in which 3aaf8417 and 08c191c2 ran in turn, three times each: the stack went from 1,076 to 318, the seal from 366 to 148, and all from 1,891 to 675. A lone request went from 405 to 192.
A batch of 256 rows of a model of 60 million weights, in two slices, gains little. In two runs on two cores, its join, stack and seal went from 1,167 and 1,270 to 925 and 740, and its slices from 2,393 and 2,209 to 2,528 and 2,212.

The parts of those rows, by counts, which have no noise:

| Change | By itself |
|---|---|
| **Ends in the clear.** The last join hashes the rows, and one gate for each 12 bytes ties them to the slice's witness | The forest's member loses the ends' proof and a link's tree, about 4,900 hashes and 21,000 gates, and gains 1,151 and 1,800. The ends' task falls from 12 ms to 0.3 |
| **The Johnson radius.** No link is shared, so the slice needs no unique decoding | 129 queries → 99, at the same rate |
| **One opening** for a small key and the witness | One later oracle fewer, and one gate for four columns: 7,000 to 9,000 gates fewer, for 200 to 400 more hashes. The compiler takes it only where the unit is short of gates |
| **A wide transcript** | About 1,400 hashes become 700 wide ones. The narrow table is the one that the rows fill |
| **The compiler counts units.** It records the last join for each choice of rate and height, from the cheapest slice up | Of 30 models of the scene's generator, all take one unit at 16 and at 64 rows. Planning a small model takes a core-second more |
| **A kind of one unit** | A lone request's stack and seal: 245 → 177 |
| **Wirings at rate 1/8** | The seal of 6 units: 20,500 hashes → 17,900, and 6 KB less. Of 40 units: 74,449 → 57,807. A cold unit hashes for 50 ms, and not 26, but a member has a third as many |
| **Many lists** are one more variable of the sum-check | A forest: 30,125 gates → 25,373 and 1,991 wide hashes → 1,605, with the next row. A network in floats: 93,525 → 65,308, or 3 units → 2. A small BERT in floats: 785,926 → 386,473, and 49,052 wide hashes → 14,179. A seal: 2,200 gates fewer |
| A pushforward that is sent has a list of its own | Two gates fewer for each entry: 1,300 to 2,900 |
| **Short tables.** A residual sum is a step function of α·a + β·b, and a forest's few ranges go by bytes | The six slices take 0.85 of their time. A network with three residual sums: 37 → 20 ms, by the cost model |
| Seals' last oracle at rate 1/32 | 8 KB less of 172, for a twentieth more time |

## The floor

A unit commits to 755,000 elements at rate 1/2. That is 189,000 permutations, or about 10 ms at the 50 ns that this processor's kernel reaches. A unit takes 39, of which hashing is a third and the two sum-checks about 40%. The provers' own pages have the rest.

The protocol's floor is the member's size. After these changes a member fills about four fifths of its gates and hashes, and nine tenths of its wide hashes. Of its 25,000 gates, about 8,000 are the bits of its queries, at 7.2 a bit: three to draw a bit, one for its point, and three for its weight at the end.
Another 4,300 fold the opened rows. Neither shrinks without a lower rate, and halving the rate costs a slice 10 ms. **Half a unit is out of reach with this commitment**, since the least of those 60 members has 20,900 gates.

A seal of 3 units has 13,511 hashes and 58,236 gates. Three quarters of those gates, and nine tenths of the hashes, are the stack's two openings. The witness's has 210 queries, because a lower rate would cost the stack 10 to 19 ms a unit.

## What lost

| Tried | Result |
|---|---|
| Small seals at rate 1/4 (c7181a27) | On 32 quiet cores of a Zen 3, three runs of `bench --scene in-line --warm-up 5s --duration 20s` each. Sealers took 4.7, 4.4 and 4.1 core-ms a result, against 5.5, 5.8 and 5.4. All roles took 26.5, 24.2 and 23.1, against 26.0, 26.7 and 25.4. But 2,793, 2,685 and 2,513 bytes were stored, against 2,346, 2,384 and 2,227, and a seal has up to 218 KB |
| Direct seals (462f22f6) | A prototype on release 0.2.1, which took a lone forest's stack and seal from 642 core-ms to 352 on a Xeon. It shows tenants a model's shapes, and each batch has a seal of its own to store. Stacks met the second, so it was not built |
| A rate of 1/8 or 1/16 for every slice | 10 to 30 ms more for a slice, which frees rows that nothing uses |
| A seal with 18 bits of grinding | 15 KB less, for a quarter more time |

We guessed that a seal at rate 1/4 would shorten the wait by a quarter, as it does the work. The wait fell from 130 ms to 124, so on several cores hashing is not what a seal waits for.

We also guessed that the key's own weights, which save the large model two passes, would help small models. They cost a gate for each column in each query, and not one for four: 4,640 gates of the forest's member.

These were only worked out. Each is a share of the stack of six above.

| Design | Gain | Why not |
|---|---|---|
| The stack is itself zero-knowledge, and hides its wirings as witness | About 30% of the stack and seal, and one hop | All of a stack's work would move to the trusted sealers. Every verifier would need the wide table, and a second phase of commitment |
| Members export their openings to the stack | 13 ms of a member's 80 | A stack's prover would need each slice's weights and witness, and a slice could no longer be checked alone |
| Wide hashes for the stack's witness | 6% | Every verifier of receipts would need the second permutation |
| Units of 24,576 gates | 4% | Half of the members would need a dearer slice to fit |
| One later oracle for the stack's two openings | 2%, or 9% of a small seal | A new argument, and only where the two have one height |
| No check of a query's bits beside the hash table's own; the tables' linear layers by their structure | 3% of a seal each | Under 1% of a result |
| Wirings at rate 1/16 | 4% of a seal | A cold unit would hash for 100 ms |
| Members of one class share their wiring's opening | None in this scene | A stack seldom has one class twice |

## What remains

- **Stored bytes.** On a Zen 3 the scene stores 2.3 KB a result, because it makes five seals a second. That was before the 8 KB above.
- Batches of 128 rows and more take 2 to 4 units if their rows are wide, since a receipt's leaf is hashed 24 bytes at a time.
- A network in floats takes 2 units, and its slice over 200 ms.
- A slice still pays for a table of remainders, of up to 65,535 rows. Splitting it would double its lookups, and gain 1 to 3 ms.
- Compiling a small model takes about 1.5 times what it did, and one in floats twice.
