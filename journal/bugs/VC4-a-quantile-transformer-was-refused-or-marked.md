# VC4: A quantile transformer was refused or marked

**Who found it.** An independent test of the fixes to models.

**How it showed.** Before a forest it was refused for its weights. Once prepared, 70% of its right results were marked.

**Cause.** Both came of this release's fixes. Its quantiles were taken for an embedding, and a -0 among them for a zero of uncertain sign.

**Fix.** A table that ascends counts as the edges of bins, which are public. A table's zeros keep their signs in the proof.

**Test.** `test_quantiles_that_repeat`.

**Cost.** The quantiles are in the card, as in 0.2.0, unless the model is prepared.
