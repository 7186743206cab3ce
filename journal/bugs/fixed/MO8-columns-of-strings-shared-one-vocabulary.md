# MO8: Columns of strings shared one vocabulary

**Who found it.** An independent test of prepared models.

**How it showed.** With one input for several columns of strings, a value that only another column knew was scored as no category, with no mark. And a gap was sent as the string that another column uses for one.

**Cause.** Both went by the input's whole vocabulary.

**Fix.** A column knows the keys of the card's `Find` stages that read it (`receipt/textcolumn.go`). That mends the prepared files that are published already.

Trees test a string's place in the vocabulary, so their cards had no such stage. The importer now adds them, but only for a column that the vocabulary doesn't describe. A new field would have made every older verifier refuse the card. Those cards name the importer's version 3, and every other file keeps its commitment.

**Test.** `test_categories.py`, and `TestEachColumnOfStringsHasItsOwnCategories`.

**Cost.** Such a model of trees has four more codes for each column, and must be published again to get the marks. Only the release that published its old version computes that version's commitment.
