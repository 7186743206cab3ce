# The security level, computed a second way

**The problem.** `internal/zk/soundness` both chooses the parameters and grades them, so a wrong formula would approve of itself.
An independent review put the same parameters through the Ethereum Foundation's [soundcalc](https://github.com/ethereum/soundcalc) (809896f).
A second review did it again once the tuner could choose rates, and any number of queries. The figures here are the second's.

**How.** Every proof in all 8 size classes: 600 for the 60M model in 64 slices, and 56 for the demo's in 4. soundcalc's WHIR takes one decoding regime and derives
each round's rate, so it can't be given our schedule whole. Its terms were called round by round, each with that oracle's rate and m. The first fold went
through its multilinear batching term, and the lookups through its logUp term with GKR, as one column of as many rows as we have fractions.
The terms of [section 10](../docs/reference/protocol.md#10-soundness) were also written out afresh, to fifty digits, with each query's bits counted and the exact bias of the grinding.

Bits, the least over each kind of proof, for the 60M model and then the demo's. The top is the root's child, and is the demo's only join.

| | Slice | Ends | Join | Top | Root |
|---|---|---|---|---|---|
| **Ours**, all terms | 100.04, 100.03 | 100.04, 100.01 | 100.04 | 100.04, 100.01 | 100.43 |
| Afresh, all terms | 100.04, 100.04 | 100.04, 100.02 | 100.04 | 100.04, 100.03 | 100.43 |
| soundcalc: queries | 100.45, 100.47 | 100.45, 100.47 | 100.45 | 100.45, 100.38 | 101.12 |
| first fold | 105.78, 107.78 | 105.63, 107.37 | 104.95 | 104.37, 105.37 | 105.60 |
| later folds | 101.54, 101.54 | 101.54, 101.54 | 101.04 | 101.04, 101.69 | 102.50 |
| lookups | 100.28, 102.32 | 100.31, 102.98 | 101.17 | 101.65, 103.20 | 105.43 |
| out-of-domain sample, were it univariate | 101.55, 102.55 | 101.55, 102.55 | 100.55 | 99.55, 100.55 | 101.61 |

In no proof was ours above the fresh figure. So it was in 385 more, from five other models and cuts, of 1 to 80 slices.

**Where they differ.**

- *The sample.* This is the one row below 100, and it describes another protocol. soundcalc follows the WHIR paper, whose point is (z, z², z⁴, …), so two
  polynomials in n variables agree there with chance 2^n/|E|. We draw all n coordinates, which makes that n/|E|: 12 bits less at n = 16.
- *Queries.* We charge for the bias of bits taken from a field element, and soundcalc doesn't. It knows nothing of strata, which can only help.
- *Folds, in our disfavour.* We take m as Theorem 4.2 of ePrint 2025/2055 prints it. soundcalc halves it, noting that the authors confirm a misprint, and gains about 5 bits.
  Within the unique decoding radius it uses that paper's N/4 at rate 1/2, where we use the older N.
- *Folds, in our favour.* For the first step of a fold of k variables, soundcalc counts a code 2^(k−1) times as long as a column. We count one column, by the
  lemma on interleaving in section 10. The row of later folds doesn't use the lemma. Counted that way, the 60M model's first fold has
  100.95, 99.95, 100.95, 101.95 and 103.19 bits, and the demo's at least 102.95.
- *Lookups.* We multiply by the list size, 32 for the root, because the witness's root binds only a list when α is drawn. soundcalc's term has no such factor.

So no parameter was changed. The halved m would save some grinding, and was left as slack.

**The codes that were chosen.** Below the root, every first oracle is within the unique decoding radius. The leaves have rate 1/4 up to 128 rows in the 60M model and up to 4,096
in the demo's, and 1/2 above. Every join has 1/2. None of the 1,041 proofs took rate 1/8 for a leaf, or another code for a join. So each of those was forced on a tree
of ten slices, and its receipts verified.

**Ties.** The tuner compares floats, and every machine must choose alike. Over all the codes, heights, grinding and numbers of queries that it may try for an oracle,
nothing that it rounds or compares comes within 3·10⁻⁶ of its threshold, which is far more than a logarithm's last bit.

**The hash.** `TestPermuteMatchesPlonky3` has the inputs and outputs of `test_default_koalabear_poseidon2_width_16` and `…_24`. Those, both diagonals and all 363 round
constants were compared with Plonky3 at 5dc50e514.
