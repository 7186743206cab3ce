# Last bits before a jump

**The problem.** A file in floats is within a few units of the last place of ONNX Runtime's result. A `Floor`, a comparison or a tree turns one unit into a whole step, and the commonest claims lie on the steps: round amounts, and training values that XGBoost has taken for thresholds.
The first digit of 36 of 36 round amounts was wrong, and so were 59 of 1,000 claims behind a scaler in doubles.

| Option | |
|---|---|
| Compute what ONNX Runtime computes | Chosen where that is one thing: roots, whole powers, a scaler in doubles and a `Normalizer`. Its `Log` is not: five powers of ten fell into another band in a batch than alone |
| Move each threshold back through the scaler | Not built. It mends only trees, and only for inputs of float32 |
| Let the card compute the scaler | Not built. It would publish means and scales that had been secret |
| Carry a bound on the error through each node | Not built. Each operator would need its derivative, and a term for its own rounding |
| Run the same nodes on a least and a greatest value | Chosen for the other functions. Rounding keeps order, so nothing need be added on the way, and a `Clip` that saturates ends the doubt |

For trees, marking a feature that is near any threshold would count every split of a forest. So the trees are run on both bounds, and only the splits on a request's way count. The pipelines of `test_exporters.py` mark under 1% of ordinary claims.

**What failed.** One step of Newton's method, with an exact residual, left 3 of the 2^24 roots from 1 to 4 wrong, because the step ends on a midpoint. Shrinking the step by a unit left one. Taking twice its square off the residual left none, from a start one unit to either side.
Doubles were at first left unguarded, on the guess that a part in 10^12 decides nothing. It decided the logarithm of 100.

**What is left.** The bounds end at a product of matrices. ONNX fixes no order for its terms, and a bound for every order would, by our estimate, mark a tenth of a stacked forest's results.
