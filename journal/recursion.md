# The tree, and its keys

**The problem.** Recursion costs the same for one request as for 16,384, so it decides the latency of a lone request and the
cost of a quiet hour. The budget was 5 core-seconds a child. [Joins](joins.md) has where that time goes, and what made it less.

## A circuit for each node

Every join of every size class has its own circuit, with its children's keys as constants. The other way is one padded circuit and a Merkle root of allowed keys.
We had feared 650 core-seconds and 28 GB for all of a model's keys. But a key is only 15 of a hash row's 188 columns, and slices' keys are shared between classes of one height. The
fear was an order of magnitude off.

Commit de5932c is 22d300b with the other way. A circuit can't branch, so it can be shared only by joins whose children have the same ops, position by position. It finds the arity at which
the slices repeat, pads those in one position to the widest, and reads each child's key, true lengths and place from under the root of allowed keys. Padding is committed, but never looked up.
With one circuit to a class, a prover also keeps it recorded and encoded. The join above those, the root and the ends are one to a class already, and stay as they were.

The 60M model is its best case: every seven slices repeat, so nine joins share the circuit with no idle slot. Its proofs verify, and a changed key, place or path is refused; the other forgeries were not ported.
As **padded / a circuit each**, three runs of both [on one core](lookups.md#three-lookups-against-two):

| | AVX-512 | AVX2 | Ratio |
|---|---|---|---|
| Core-seconds a batch of 16 | 31.9/31.7, 32.8/32.6, 31.2/31.2 | 40.1/39.1, 40.2/39.0, 35.0/34.1 | 1.00 to 1.03 |
| of 4,096 | 101.5/100.4, 102.7/100.3, 94.1/92.8 | 145.3/144.0, 153.8/151.6, 148.2/146.9 | 1.01 to 1.02 |
| Core-seconds to make all keys, for publishing | 41/59, 42/67, 45/58 | 80/106, 50/67, 54/72 | 0.62 to 0.78 |
| Memory to make them, MiB | 824/650 | 826/675 | |
| What a prover keeps of the slices' joins, for one class | 135 to 177 MiB, against at most 4 | | |

One `bench --model large --rate 2 --duration 90s --provers 2 --prover-cores 3` of each, side by side, verified all 199 requests: 0.739 core-seconds a result against 0.728, published in 28 s against 33.

**A wrong guess.** We expected paying for the widest slice at every child to decide it. The padding is about 7% of the activations, but costs the slices at most 4%, and keeping the circuit wins back about what it costs the joins.
Keeping *every* circuit, unpadded (1347155), saves about 5% of the joins at 16 rows, for 1.3 GiB a class.

**Why a circuit each.** The padded one is no cheaper a batch even here, saves some 20 core-seconds once a version, and has nothing to share when slices don't repeat.
And it brings a set of allowed keys to get wrong. As it is, order, range and version need no check at all: a child in the wrong place meets the wrong key.

## Constraints as data

The hash table's constraints are made by running Poseidon2 on polynomials, and are kept as coefficients of monomials. Committing each S-box's *input* makes every monomial
a column or the cube of one. After the random combination, the prover evaluates 148 cubes and one linear column, and never a linear layer.
Below the root the inputs and results are polynomials of those columns too, and are not committed.

## Arity

A batch of 16 rows through 35 slices of width 1,000, in core-seconds, all four at the same time on a busy machine:

| Children | 2 | 4 | **9** | 18 |
|---|---|---|---|---|
| Whole batch | 25.2 | 18.5 | **17.3** | 16.9 |
| Hashes in a join | 36,000 | 74,000 | **168,000** | 339,000 |

Past nine, the saving is 2% and a join takes twice as long. Nine also puts 64 slices and the ends in two levels.
[Measured again](joins.md#the-shape-of-the-tree) once joins cost half as much, with the tail of a batch, it stayed.

## The root

The root's shape is part of the format, so its child must be cheap enough to verify. We first made the root small (12,288 hashes) and lowered the child's rate until it fitted.
When the soundness bound was corrected, the middle rates needed more grinding than the search allows, and the child fell silently to rate 1/16: sound, but 740M encoded elements in place of 92M. It showed only as
hashing that the counts didn't explain. Now the root has 16,384 hashes, for 8 KB more in a receipt, and its child keeps rate 1/2 (99fb759).

Receipts at 10,240 hashes and the uncorrected bound, by the root's rate and height:

| | 2^14 rows | 2^15 | 2^16 |
|---|---|---|---|
| Rate 1/8 | 158 KiB | **143** | 143 |
| Rate 1/16 | 140 | 131 | 133 |

Rate 1/16 would save 8% of a receipt and double the root's cost, which is on every batch's critical path.

## The ends

They were to be a table of their own. Instead any circuit can be *fed* committed bytes: the packed words go on the bus from outside the tables, and a sum-check ties them to the tensor.
The ends are then fifteen lines of circuit with eleven gates, and share the joins' prover and its tests.
