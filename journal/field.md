# Challenges from the degree-4 extension

**The problem.** KoalaBear's degree-4 extension has 124 bits. A lookup over 2^26 fractions leaves 98, and
WHIR's folds within the Johnson bound leave 80 to 90. The plan was therefore degree 6, which has room everywhere.

**Options.**

| | Degree 6 | Degree 4, with grinding where a round is short |
|---|---|---|
| Base products in one product | 27 | 16 |
| Bytes in an element | 24 | 16 |
| A digest is | 1⅓ elements | 2 elements |
| Work to make up the bits | none | 0 to 3 bits before a lookup, 10 to 17 before a fold beyond unique decoding |

A whole prover in degree 6 was not built, since the word has four limbs throughout. Commit b4a5086 adds to 22d300b vector kernels for x^6 + x^3 + 1, and the prover and
verifier of the sums of fractions on them, line for line the same. Its proofs verify.

*Measured*, as **degree 6 / degree 4**, turn and turn about on one core of a crowded Zen 5 (`BenchmarkDegrees` there, three runs):

| | AVX-512 | Ratio | AVX2 | Ratio |
|---|---|---|---|---|
| A product, ns (the median run) | 2.3/1.1 | 2.1 to 2.2 | 3.3/2.4 | 1.4 |
| A fold | 2.1/1.1 | 1.9 to 2.0 | 3.8/2.1 | 1.7 to 1.8 |
| A term of an inner product | 2.4/0.8 | 2.9 | 5.8/4.9 | 1.2 |
| One slice's sums of fractions at 16 rows, ms | 107/63, 91/51, 78/42 | 1.7 to 1.9 | 108/82, 84/63, 117/86 | 1.3 to 1.4 |
| At 4,096 | 1,174/717, 918/525, 860/479 | 1.6 to 1.8 | 1,156/908, 1,176/862, 1,375/1,076 | 1.3 to 1.4 |

The AVX2 ratios flatter degree 6: the quartic kernels for it were not yet tuned, and the sextic ones are built like those for AVX-512.

*Counted*, for the mean slice at 4,096 rows, by the real tuner and verifier with the larger field's bits (`BenchmarkCountDegrees`). Degree 6 has room to open the first oracle within the Johnson bound,
if links carry out-of-domain values, whose cost is left out. Hashes of extension elements are counted half as much again, which is a little low: the sums' transcript grew 1.8 times.

| | Degree 4 | Degree 6 | Degree 6, Johnson |
|---|---|---|---|
| First queries | 208 | 208 | 176 |
| Hashes of grinding in the opening | 82,000 | 33,000 | 18,000 |
| Elements in the later oracles | 1.2M | 1.8M | 1.8M |
| A join's hashes for it | 23,700 | 24,600 | 21,500 |
| Its gates, of 28 columns in degree 4 and 38 in degree 6 | 57,900 | 58,000 | 52,900 |
| Elements that the join commits | 6.08M | 6.83M | 6.05M |

*Derived.* So the wider gate takes back what the queries save, and a join costs the same (2% less at 16 rows). In profiles of 22d300b, sums of fractions are 41 to 45% of a slice at 4,096 rows and 26% at 16.
The rest of its work in the extension, mostly the opening, is 10% and 33%, and we scale that by 1.5. Then a batch of 4,096 would cost about **28% more with AVX-512 and 10% more with AVX2**, and one of 16 about 13% and 7% more.

**Wrong guesses.** We had estimated a third more, from 36 products and sums twice as slow. A product takes 27, since X³ is a cube root of one, and the sums lose less than their kernels do, since
the columns that they read are no wider. The estimate also left out that degree 6 saves queries, and that it widens the gates. Those happen to cancel.

**Why 4.** It is cheaper, but what settled it was the last but one row. With four limbs, *everything* in a proof is
one type, the word: a digest is two, a hash takes four, and a row of a matrix is packed four columns to one. The
recursion circuit has one kind of wire and one bus, and a proof is a flat list of words with nothing to parse.

Three things then fell out.

- A tuple of up to four base elements *is* a word, so a slice's fingerprints need no challenge and no products.
  We first used random coefficients, out of habit. Making the leaves took 15 of a batch's 306 core-seconds for three
  passes over them; without products it takes 10 for six.
- Merkle leaves stay packed in the circuit. Opening the packed columns at the four conjugates of a point binds
  each limb, so a join spends one gate on four opened elements. Unpacking them would have been two gates each.
- One gate, (k ⊙ a)·b + c, does arithmetic, constants, limb masks and the Frobenius map.

**What went wrong.** The first version took the multiplicity m from the plain proximity-gap theorem of ePrint
2025/2055. WHIR needs *mutual* correlated agreement, whose theorem has twice that m, and m enters to the fifth power.
An independent review found it: the root had 95.5 bits, not 100, by the bound that we cited (fixed in 82f2f27). With degree 6
the same mistake would have cost nothing. That is the price of having no slack, and the reason that the level is computed in code
and checked against numbers worked out separately.
