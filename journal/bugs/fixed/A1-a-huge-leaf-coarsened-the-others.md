# A1: one huge leaf made a forest's ordinary scores wrong, or 0

**How it showed.** An independent review trained a random forest of 500 trees on claim amounts whose median was 240, with one claim of 500 million among them.
Of 1,000 proved scores, 977 were over 1% from ONNX Runtime's, and 635 were 0. Nothing warned of it.

**Cause.** A sum of leaves had 28 bits, and its largest leaves set the unit. Ordinary leaves were less than half a unit, and were rounded to 0.

**Fix.** A sum is proved in parts, each of which adds up what rounding took from the one before it, and the card adds the parts. The importer adds parts until no choice of leaves can
have an error above 2^-24 of those leaves' magnitudes ([trees.md](../../../docs/reference/trees.md#the-arithmetic)). The review's prototype added one part if the unit looked coarse beside the trees' smaller leaves.
That was not taken, since it gives no bound: it misses leaves that cancel a large base value, as a boosted model's do, and two parts are not always enough.

**Test.** `TestAHugeLeafDoesNotCoarsenTheOthers`. `reference.py` has the same rule, and the comparisons with it still demand every bit.

**Cost.** A model that needs a second part has twice the sums, which adds four bytes to a receipt for each, and a value for each leaf to a batch's work. Its commitment changes.
The card shows the number of parts. A model that needs more than 16 parts is refused. The protocol is unchanged.
