# The tree, and its keys

**The problem.** Recursion costs the same for one request as for 16,384, so it decides the latency of a lone request and the
cost of a quiet hour. The budget was 5 core-seconds a child.

## A circuit for each node

Every join of every size class has its own circuit, with its children's keys as constants. The other way is one padded circuit and a Merkle root of allowed keys.
We had feared 650 core-seconds and 28 GB for all of a model's keys. But a key is only 15 of a hash row's 188 columns, and slices' keys are shared between classes of one height. The
fear was an order of magnitude off ([performance](../docs/performance.md) has the time to publish), so the padded circuit was not built. It would pay for the widest slice at
every child, and bring a set of allowed keys to get wrong. As it is, order, range and version need no check at all: a child in the wrong place meets the wrong key.

## Constraints as data

The hash table's constraints are made by running Poseidon2 on polynomials, and are kept as coefficients of monomials. Committing each S-box's *input* makes every monomial
a column or the cube of one. After the random combination, the prover evaluates 148 cubes and one linear column, and never a linear layer.

## Arity

A batch of 16 rows through 35 slices of width 1,000, in core-seconds, all four at the same time on a busy machine:

| Children | 2 | 4 | **9** | 18 |
|---|---|---|---|---|
| Whole batch | 25.2 | 18.5 | **17.3** | 16.9 |
| Hashes in a join | 36,000 | 74,000 | **168,000** | 339,000 |

Past nine, the saving is 2% and a join takes twice as long. Nine also puts 64 slices and the ends in two levels.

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
