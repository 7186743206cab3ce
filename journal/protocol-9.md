# Protocol 9

## A second reading of the opening of keys in one pass

A slice's key is a matrix that the publisher encoded, so its first oracle is `honest`. The proposal drops the random fold for such an oracle, and uses the claims' own weights as the fold. It was read before any of it was merged.

**The argument holds.**

1. Every column is an exact codeword over the base field. So for any coefficients in the extension, even ones that the prover can predict, f = Σ coef_j·column_j is a codeword, and the key fixes it. The random fold served only to test distance from the code.
2. If a claim is false, then after δ and the sum-check the value s is not f(z), but for (claims + 2·rounds)/|E|. The claims' values are bound before δ, as they were.
3. A gate with the selector X^k gives X^k times limb k, and the weight has the factor X^−k. So a query's value is f's own codeword at that row. Padding columns and unclaimed columns have the weight zero.
4. From there it is WHIR on a true codeword with one false constraint. The next oracle's out-of-domain sample fixes one polynomial. If that is f, the constraint fails. If it is not, it agrees with f on less than ρ of the domain, which is what a query was already worth.
5. The four conjugate points are no longer needed, since no value of a single column is sent.

`Params.Bits` needs no change: its term for the first fold now has no round, and is the 2/|E| of a sum-check's round. No receipt's verifier opens a key, so old receipts are not touched.

**To mend before it is merged.**

- `verify` reads its `fold` as one weight for each limb if the oracle is honest, and otherwise one for each extension element. A hiding opening passes the latter. Only a test of the kinds keeps the two apart, so `Bits` should give zero to an opening that is both hiding and honest.
- It has no forgery test of its own. It needs a false claim on each limb of an element, on a small block that shares a column, on a second matrix, and two false claims whose errors would cancel without δ.
- Section 10 of the protocol still says that the fold of a key fails with chance 2/|E|. It should give the argument above.

All three were mended before the merge, and `whir/honest_test.go` has the forgeries.

## What the first real change of protocol showed

The migration had been tested against a program whose number was one higher, and whose proofs were the same. Real changes found four more things.

- **A card of two or three slices looks like one of `--exact`**, since earlier protocols gave such a model only one cut. Its successor would have lacked the cut of one slice, and so all of [its gain](one-unit.md). Such a version now gets the usual cuts.
- The test of an upgrade under load stopped with work open, which a new protocol refuses. It now lets that work end, as the guide says. Two other tests stop with work open.
- An earlier release's command can no longer publish, even a version that the cluster has.
- Two tests pinned whole commitments. They now pin the graph of the earlier release, which must never change, and the commitment of this protocol. One of them was in the importer's package, and was missed for half an hour.

The circuits of kinds 1 to 16 can no longer be recorded, since a stack's bus is checked otherwise. Their keys are constants, which the frozen receipts pin. Release 0.2.1 recomputes them.
