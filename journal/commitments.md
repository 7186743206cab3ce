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
polynomial, and that trap is gone rather than defended. The later oracles and the root, at lower rates, do use the Johnson bound.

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

## Hashing once

A prover that is given neighbouring slices would hash their link twice, and every key again for every batch. Keeping codewords
would take 100 MB a tensor and gigabytes for the keys. But encoding is a fifth of a commitment and hashing the rest, so a prover keeps only the top of
each tree, half a megabyte. It encodes again, and hashes only the subtrees that are queried, 3% of the rows. Hashing in a batch of 8,192 fell from 109
core-seconds to 74 (46c97ba; the kernel gained a little in between too). The scheduler now gives provers runs of slices.

## Memory

In a virtual machine a fresh page cost 3 s a gigabyte here, more than the proof made in it. The first allocator handed out chunks of 256 MB, every one of which ended up
touched: a batch of 16 rows held 19.8 GB and took 72 core-seconds. First fit over 2 MB pages, with fewer tasks at once, holds 7.1 GB and took 53 (99fb759).

**Next.** Poseidon2 at width 24 for the rows would hash an estimated 28% faster, 9% of a batch, and needs a third table in the circuit.
