# The seal

**The problem.** Forty competitors share each batch's proof, and that proof was not zero-knowledge. We knew no way to get a claim from it, and had no argument that there was none.
Two leaks needed no cryptanalysis. Rows were in the order of acceptance, so a tenant's own row numbers counted its rivals' requests exactly. Padding leaves were alike, so a path showed how full the batch was.

**The choice.** One small zero-knowledge proof above the root, made by the scheduler. An independent review prototyped it, as a variant of VEIL, and another attacked the prototype.
They rejected making the root itself zero-knowledge, since an untrusted prover would choose the masks, and a Groth16 wrapper, which needs a ceremony. The code here was written afresh, and differs from the prototype in three ways.

*The settling is defined by polynomials, and not by the order of the verifier's gates.* The prototype ran its sum-check over the list of products as the Go verifier happened to make them. That order would have been the format, and
a second verifier could not have been written from the equations. Here the assertions are combined into one quadratic polynomial, written as Σ s_i·y_i over the secrets. The price is one more round of sum-check. The restriction, that only secrets are multiplied and never sums of them, cost nothing: `logup` and `air` did not change.

*The root's key is one value.* A transcript used to start from a SHA-256 of the shape and the wiring root, which no circuit can relate to the wiring root that is opened. The review forged a seal whose statement had only the first, and advised making both public. We removed the cause instead:
a transcript now starts from the shape's digest and the wiring root itself. It costs each join one hash a child, and a verifier of receipts no longer needs the root's shape.

*Masks are derived inside `circuit.ProveHidden`*, from the secret, the key and the whole input. No caller can use them twice by mistake.

## The shapes

A search minimised bytes plus a price on core-seconds, for the root and then for the seal that verifies it. These are its candidates, on one core of a shared machine with AVX-512. Each seal's time is the mean of two.

| Root: hashes, first rate | Root, core-s | Its verifier's hashes | Seal's first rate | Seal, core-s | Seal, KiB |
|---|---|---|---|---|---|
| 16,384, 1/8 | 0.69 | 4,838 | 1/16 | 0.49 | 118.1 |
| **16,384, 1/8** | **0.69** | **4,838** | **1/32** | **0.97** | **103.8** |
| 16,384, 1/16 | 1.63 | 4,044 | 1/32 | 0.84 | 102.5 |
| 8,192, 1/8 | 0.40 | 4,345 | 1/32 | 0.88 | 103.2 |
| 8,192, 1/16 | 0.80 | 3,739 | 1/32 | 0.73 | 102.5 |

We kept the root at 16,384 hashes. A smaller one would make its child dearer, and we did not measure by how much. The 60M model's card, with four cuts, then made a receipt of 112,446 bytes at four rows, which would have passed 110 KiB at 8,192.
One query fewer in the seal's second oracle, for four more bits of grinding, took 960 bytes off.

`BenchmarkTask`, on one core, as the mean of twelve: the root takes 0.67 core-seconds and the seal 1.02. The seal is 105,376 bytes, and verifying a receipt takes 5.9 ms in the process. The seal has 100.22 bits, and the root 100.03.

The 60M model's receipt is now 111,693 bytes at four rows, and grows by 32 for each doubling. `sliceproof verify` takes 26 ms for it as a whole process on one core, the median of 31 on a busy machine.

A fifth cut later took the card to 7,035 bytes, and a receipt past 110 KiB from 16 rows on. The card no longer lists the root's parameters, which every verifier knows. A receipt is now 112,151 bytes at one row, and so
112,599 at 16,384. That left 41 bytes for longer names, and a tenant and an ID may each have 128, so the longest receipt had 112,838 bytes.

The card's 49 classes now call their `root_key` just `key`, which takes the card to 6,397 bytes and the longest receipt to 112,593, against the limit of 112,640. A test builds the card with zeros for its keys, in
about 25 core-seconds, and fails beyond the limit. Listing the classes by cut would save more, but needs an encoder of its own, so that waits until the card must grow.

## The rank test, and a wrong guess

With the challenges fixed, the proofs of one witness fill an affine space, and another witness's must lie in it. On a whole circuit that would take a matrix of about 12,000 elements a side, so the test runs a small protocol that has every step, with 1,076.

At first it missed two planted leaks. One was hidden by accident: the test's matrix had a spare column, whose random value stood in for the missing dummy. The other, pads with none to spare, was really missed. We had thought that the hull was the distribution, but the settling's sum-check
multiplies the first dummy by other masks, so the hull was larger. Fixing the value B fixes that dummy, and makes a proof affine in all the other masks. The test now compares distributions exactly, Merkle nodes aside, and catches all nine leaks.

Disabling the verifier's new checks one at a time found a gap in the tests: none failed without the pairs' assertions. The test's prover lied about a pair, but settled with the true value, and so was refused anyway. The prover now settles with what it sent.

A later review reached the full size without a matrix. It takes a proof in the seal's shape, and solves for the masks with which another witness gives the same words: G, the dummies, the pads and the top coefficients, in turn.
Of 6,577 words only the 1,098 of the witness's Merkle nodes then differ. It takes 4 s, and failed for each of five planted leaks.

## The shuffle

Swapping children at random in the tree would have needed no change to the provers. But two of a tenant's rows would still show how far apart they came, and many would show the batch's fill. So all rows are shuffled, padding too. The forward pass still runs only the requests
and one row of padding, and a slice's prover puts them in order.

## What it costs

Every batch takes a core-second of the scheduler's own, whatever its size, and the planner counts that. A seal holds some hundreds of megabytes, so a scheduler makes two at a time.
