# Challenges from the degree-4 extension

**The problem.** KoalaBear's degree-4 extension has 124 bits. A lookup over 2^26 fractions leaves 98, and
WHIR's folds within the Johnson bound leave 80 to 90. The plan was therefore degree 6, which has room everywhere.

**Options.**

| | Degree 6 | Degree 4, with grinding where a round is short |
|---|---|---|
| Base products in one product | 36 | 16 |
| Bytes in an element | 24 | 16 |
| A digest is | 1⅓ elements | 2 elements |
| Work to make up the bits | none | 0 to 3 bits before a lookup, 10 to 17 before a fold beyond unique decoding |

Degree 6 was not built, so its cost is an estimate. Sums of fractions are 35% of a batch of 8,192 (profile of
`BenchmarkBatch`), about 70% of it arithmetic and the rest memory. Scaled by 2.25 and 1.5, they alone would add
a third to the whole. The grinding that degree 4 needs instead is at most 2^17 hashes a round, 10 ms.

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
