# ZK1: A network before trees was in every receipt

**Who found it.** An independent test of proofs and receipts.

**How it showed.** A stack of a perceptron and gradient boosting was taken as it was exported. Each receipt had all 833 of the network's weights, while `model inspect` said that the card had none.

**Cause.** Whatever comes before trees is computed by the card. `MatMul` was allowed there for PCA, and skl2onnx writes a perceptron with it.

**Fix.** `internal/ml/importer/public.go` is now the one rule for what a card may show, and every import ends with it. It refuses the weights of a product or a sum, a table's rows, and the points of a distance. `prepare` proves such a model in secret. `inspect` and `publish` count the card's numbers, and deny nothing.

At first PCA's axes, ascending tables and round weights were let through, so that those pipelines would go on working. But 200 quantiles of 200 training rows are those rows' values, and a scorecard's points are its weights. Now only a formula's lone round numbers pass.

`model commit` and `store migrate` only warn, since they deal with versions that are published already.

**Test.** `test_secrecy.py` compares the exports, the hard cases and the frozen files with their cards, by a rule of its own. `test_a_learned_step_before_trees_is_refused_until_it_is_prepared` is this bug.

**Cost.** PCA, quantiles, a random projection or a discriminant analysis before trees now needs `prepare`. Receipts that were given out can't be taken back.
