# What is committed, in which code, and how often

**The problem.** Hashing codewords is a third of a batch. Slices must not talk to each other, so both sides of a cut commit to it.
And whatever makes a commitment cheaper makes its opening dearer for the join that verifies it.

## A boundary is committed tensor by tensor

One commitment for all that crosses a cut makes a slice commit to a residual tensor twice just to pass it on. With a
commitment for each tensor, a slice never sees a tensor that it doesn't use: the join above both its writer and its reader compares the roots.
The price is one more Merkle tree in an opening, about 2,500 hashes in a join (25 ms), against 220 ms for each commitment of 8M elements saved.
It also made the ends an ordinary leaf, which happens to touch the first tensor and the last.

## Unique decoding, and no out-of-domain values

Within the Johnson bound a root binds a list, so a shared commitment needs out-of-domain values as well. Then we did the sums for rate 1/2:

| | Bits a query | Grinding before the fold | List |
|---|---|---|---|
| Unique decoding | 0.415 | none | 1 |
| Johnson, m = 8 | 0.413 | about 19 bits | 16 |
| Johnson, m = 16 | 0.456 | about 24 bits | 32 |

At this rate and in this field the Johnson bound buys nothing that we can pay for. So the leaves use unique decoding, a root binds one
polynomial, and that trap is gone rather than defended. The later oracles and the root, at lower rates, do use the Johnson bound, and a join may.

## The rate

Core-seconds for a batch of 17 slices of width 1,000. Each pair ran at the same time on a busy machine, third batch of each:

| Rows | Rate 1/4 | Rate 1/2 | Rate 2/3 |
|---|---|---|---|
| 2,048 | 22.9 | **20.7** | |
| 16,384 | | **90.8** | 90.0 |

Rate 2/3 leaves the last quarter of the codeword out (b8c4ab4). We had estimated 5% for it. It gave 1%, because queries
rose from 208 to 336 and a join from 272,000 hashes to 391,000, which is also latency and bandwidth. It was taken out.

## Stratified queries

A circuit can't merge the Merkle paths of random queries, and choosing a node from a cap costs about what the hashes would. But if the q-th
query is drawn from the q-th subtree, that node is a constant, and by the inequality of the means nothing is lost. It takes four to six hashes off each path of 15 to 19.
With [strata of mixed depths](joins.md) it takes five to seven.

## Hashing once

A prover that is given neighbouring slices would hash their link twice, and every key again for every batch. Keeping codewords
would take 100 MB a tensor and gigabytes for the keys. But encoding is a fifth of a commitment and hashing the rest, so a prover keeps only the top of
each tree, half a megabyte. It encodes again, and hashes only the subtrees that are queried, 3% of the rows. Hashing in a batch of 8,192 fell from 109
core-seconds to 74 (46c97ba; the kernel gained a little in between too). The scheduler now gives provers runs of slices.

That still encoded every key, and one side of every link, in full, to read 3% of the rows. Now nothing is encoded until the queries are known, and then only the butterflies that lead to
a queried subtree (`rs.EncodeParts`). With about 200 queries that is the first 8 or 9 layers. Its time, as a share of the whole encoding's, both on one core at once:

| Message | 2^13 | 2^16 | 2^18 |
|---|---|---|---|
| AVX2 | 1.06 | 0.54 | 0.42 |
| AVX-512 | 1.08 | 0.62 | 0.43 |

Those codewords also take no memory now, where keeping them would have cost about 0.9 GB for the 60M model's keys alone (an estimate; not built). And all the queried subtrees are hashed in one
call: one at a time, a small matrix's were too few rows for a vector.

## Rows are hashed at width 24

A permutation of width 16 takes in 8 elements, and one of width 24 takes in 16. The wide one measured 1.5 times the narrow one's time on a Zen 3 (369 ns and 245), so a long row costs a quarter less.
A join also has half as many row hashes to prove, each with 215 S-boxes for 148. We had estimated 9% of a batch. Side by side with AVX2, a batch of 4,096 went from **172.3 core-seconds to 148.6**, in one
pair of runs; the tuner's choices moved too.

The construction is the narrow one's: a state of 8 elements, added back after each step, from an IV with the domain and the length. [Section 11](../docs/reference/protocol.md#11-what-is-assumed) has the argument.
It does add an assumption. An attacker of the wide permutation chooses twice as many elements a step, which helps the attacks that skip rounds. That is the rate and capacity at which others use this instance
as a sponge, and we took its rounds as published. The width is a parameter of an opening, in the key. The root and its child stay narrow, so the root's circuit has no third table, and no receipt or card changed its form.

Not built: filling the first block's state with data, which would save up to one step a row but gives up the IV; and a narrow step for a short last block, worth about 1% of a batch by our count.

## Memory

In a virtual machine a fresh page cost 3 s a gigabyte here, more than the proof made in it. The first allocator handed out chunks of 256 MB, every one of which ended up
touched: a batch of 16 rows held 19.8 GB and took 72 core-seconds. First fit over 2 MB pages, with fewer tasks at once, holds 7.1 GB and took 53 (99fb759).
