# VC3: A discriminant before trees was in every receipt

**Who found it.** An independent test of the fixes to models.

**How it showed.** A stack of a quadratic discriminant and trees had all 312 of its weights and means in the card.

**Cause.** The rule looked for the file's own numbers in the card, and the exporter's product of two constants had been folded.

**Fix.** A constant that is folded into weights counts as shown.

**Test.** `test_a_learned_step_before_trees_is_refused_until_it_is_prepared`.

**Cost.** None.
