# The security level, computed a second way

**The problem.** `internal/zk/soundness` both chooses the parameters and grades them, so a wrong formula would approve of itself.
An independent review put the same parameters through the Ethereum Foundation's [soundcalc](https://github.com/ethereum/soundcalc) (809896f).

**How.** All 600 proofs of the 60M model in 64 slices: 75 nodes in each of 8 size classes. soundcalc's WHIR takes one decoding regime and derives
each round's rate, so it can't be given our schedule whole. Its terms were called round by round, each with that oracle's rate and m. The first fold went
through its multilinear batching term, and the lookups through its logUp term with GKR, as one column of as many rows as we have fractions.

Bits, the least over each kind of proof:

| | Slice | Ends | Join | Root |
|---|---|---|---|---|
| **Ours**, all terms | 100.04 | 100.04 | 100.10 | 100.43 |
| soundcalc: queries | 100.60 | 100.60 | 100.60 | 101.12 |
| first fold | 104.95 | 104.78 | 104.37 | 105.60 |
| later folds | 101.10 | 101.10 | 101.10 | 102.50 |
| lookups | 100.23 | 100.31 | 101.05 | 105.43 |
| out-of-domain sample, were it univariate | 99.78 | 99.78 | 99.61 | 101.61 |

**Where they differ.**

- *The sample.* This is the one row below 100, and it describes another protocol. soundcalc follows the WHIR paper, whose point is (z, z², z⁴, …), so two
  polynomials in n variables agree there with chance 2^n/|E|. We draw all n coordinates, which makes that n/|E|: 12 bits less at n = 16.
- *Queries.* We charge for the bias of bits taken from a field element, and soundcalc doesn't.
- *Folds, in our disfavour.* We take m as Theorem 4.2 of ePrint 2025/2055 prints it. soundcalc halves it, noting that the authors confirm a misprint, and gains about 5 bits.
  Within the unique decoding radius it uses that paper's N/4 at rate 1/2, where we use the older N.
- *Folds, in our favour.* For the first step of a fold of k variables, soundcalc counts a code 2^(k−1) times as long as a column. We count one column, by the
  lemma on interleaving in [section 10](../docs/protocol.md#10-soundness). The row of later folds doesn't use the lemma. Counted that way, the first fold has
  100.95, 99.95, 100.95 and 103.19 bits.
- *Lookups.* We multiply by the list size, 32 for the root, because the witness's root binds only a list when α is drawn. soundcalc's term has no such factor.

So no parameter was changed. The halved m would save some grinding, and was left as slack.

**The hash.** `TestPermuteMatchesPlonky3` has the input and output of `test_default_koalabear_poseidon2_width_16`, compared with Plonky3 at 5dc50e514. It has those of `…_width_24` too, compared with Plonky3 at 0056fa836.
