# TL7: A numeric category with gaps was refused

**Who found it.** An independent test of the clients.

**How it showed.** A column of codes had NaN in training, under a `TargetEncoder`. `prepare` refused the model, and advised `prepare`.

**Cause.** The NaN key went to the card, which is JSON.

**Fix.** A NaN is tested for apart, and the card looks up a known key in its place. A model of trees alone is unchanged: its score is right, but it lists that NaN as unknown.

**Test.** `test_a_gap_may_be_a_category_of_an_input` in `test_misreadings.py`.

**Cost.** None.
