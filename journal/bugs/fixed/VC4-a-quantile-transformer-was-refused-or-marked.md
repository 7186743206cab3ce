# VC4: A quantile transformer was refused or marked

**Who found it.** An independent test of the fixes to models.

**How it showed.** Before a forest it was refused for its weights. Once prepared, 70% of its right results were marked.

**Cause.** Both came of this release's fixes. Its quantiles were taken for an embedding, and a -0 among them for a zero of uncertain sign.

**Fix.** A table's zeros keep their signs in the proof. The refusal was lifted for a while, and is back: quantiles are values of training rows.

**Test.** `test_quantiles_that_repeat`.

**Cost.** Such a pipeline needs `prepare`.
