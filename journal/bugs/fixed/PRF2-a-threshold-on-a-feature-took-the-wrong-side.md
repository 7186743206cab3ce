# PRF2. A threshold on a feature took the wrong side

**Found by** an independent test of the proofs.

**How it showed.** In a transformer with features, `age > 65` was true of 65, with no mark. `==` was never true, and alone it crashed `prepare`.

**Cause.** A function of a feature was a table of its rounded value, computed at the middle of each run.

**Fix.** The card computes each function of one feature in the model's own types, by the new operator `Compute`, and only the result is rounded. A function of a table's rows is another table. Any other jump of a pooled value marks the results beside it, and a jump in each token is refused. [The design](../../jumps-in-transformers.md) has the options.

**Test.** The class `Jumps` in `test_unseen.py`. That failed before the fix.

**Cost.** The card shows such a function's constants, as it does for a calibrated file. A file with features needs this release's importer.
