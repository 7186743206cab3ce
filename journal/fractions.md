# Sums of fractions over base-field lists

**The problem.** The slice argument has two lookups for each activation: a remainder, whose weight is one, and an index, whose weight is
eq(a point, its place). They were 67 of the 136 core-seconds of a batch of 8,192 of the 60M model. Both lists are one column of the base field.

Figures are core-nanoseconds an entry in `BenchmarkLookups`, four lists of four million on one core of a crowded Ice Lake Xeon. Each
comparison ran side by side, three times, and the ranges are given. Nothing here was timed on AMD.

| | Before, AVX-512 | After | Before, AVX2 | After |
|---|---|---|---|---|
| One column, weights of one | 39 to 42 | **29** | 39 to 40 | **29 to 31** |
| One column, weights of a point | 65 to 66 | **33** | 63 to 64 | **32** |
| Three limbs, weights of one | 44 to 45 | 40 to 41 | 44 | 42 to 43 |
| A table, with its counts | 62 to 63 | 57 to 58 | 61 to 63 | 55 to 59 |

## What was kept

**A point's weights are one constant for each layer.** eq is a product over the variables, and each layer of the tree removes one. So a gate adds
p0/q0 + γ·p1/q1, and the leaves' numerators stay one. Dividing four denominators by their weights then makes the last gates the same gates of four
that other lists have. The verifier no longer evaluates the weights at the end. This is the only change to the protocol, and is most of the second row's gain.

**The last layer begins in the base field** (`logup/base.go`). A gate of four is linear in a few products of its leaves: four without weights, and 14 with.
Building the layer above, the first round, and the first fold now use only those. No word of a proof changes. The two changes together took 39 and 64 to 34 and 38.

**Loops of products make no calls.** Each AVX2 kernel called a function for every half pack, and found its operands by index. That was a sixth of its
instructions, and on this processor time followed instructions. It took 34 and 38 to 29 and 33, and serves every other sum-check too:

| ns an element | `Mul` | `MulSum` | `Dot` | `AddScaled` | `Fold` | `DotBase` | `Sub` |
|---|---|---|---|---|---|---|---|
| Before | 2.2 to 2.4 | 5.0 | 1.9 | 2.0 | 2.5 | 1.3 | 0.60 |
| After | 1.85 to 1.9 | 3.9 to 4.0 | 1.5 to 1.7 | 1.9 | 2.35 to 2.5 | 0.41 | 0.24 to 0.30 |

**Weights may be in the extension**, so a committed pushforward is one list, and not one for each limb.

## What was built and dropped

| | Result |
|---|---|
| Extension products in float64 on AVX-512, exact by way of `VREDUCEPD` | Right, but slower: `Mul` 2.9 ns against AVX2's 2.2, and `Scale` 2.0 against 2.0. Three other orders of the work took 2.3 to 3.0 |
| Signed sums of eight columns to a reduction | 0.63 ns a cell against 0.52. The compiler spilled the sums |
| Blocks of 8 or 16 packs, to fit the first cache | 40 and 36 against 35 |
| Folding in place, so that no cold line is written | 30.6 against 31.0 |
| Writing cold blocks with `copy` | 33.6 against 32.8 |
| Kernels that take turns every four packs, with prepared constants and running sums | 28.2, against 28.0 with whole blocks. Neither read ahead |
| Touching the next block between kernels | 67 to 88 ns a pair of gates against 64 |
| One AVX2 loop for a round's fold and its sums, timed alone | 50 ns a pair against 60 from memory, and 45 against 45 in cache. That is about 1.3 ns an entry, for a second copy of each gate |

With every block at one address, which gives wrong proofs but no misses, an entry took 26 ns where it took 32. So memory is a fifth, and none of the above recovered much of it.
Reading a block ahead in one burst costs this processor about 1 ns. It stays, since it saved a fifth on [a Zen 5](lookups.md).

## Counted, and not built

A univariate skip over three variables reached 22 ns in a prototype, for weights of one and with AVX-512 only, where the code of that day took 41 on another Xeon. From our profile it would
now save about 5 ns there, 3 with AVX2, and less or nothing on lists with a point. It also ends in a claim that is not multilinear. A second round in the base field would save about 3 ns, for weights of one alone.

**Wrong guesses.** We expected a base product to cost a twentieth of one in the extension. With its reduction, and its share of an inner product with eq, it costs a quarter, and so the base field
gave 5 ns and not 15. We also counted only arithmetic instructions at first. Go loads an AVX2 operand with an instruction of its own, and those count as much.
