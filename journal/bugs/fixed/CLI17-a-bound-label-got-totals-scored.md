# CLI17. A bound label got a row of totals scored

**Found by** an independent test of the clients.

**How it showed.** A report with no IDs had rows of sums labelled "All North". If the model bound that column, 20 claims got 22 scores.

**Cause.** A row with a string for the model counted as a claim, and a bound string counted as one. The same let a footnote in a bound column be scored.

**Fix.** Both checks leave the bound inputs out.

**Test.** `TestABoundLabelMakesNoClaimOfAnotherRow`.

**Cost.** None.
