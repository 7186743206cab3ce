# A5: in a prepared model, a missing value passed `>=` and `<=`

**How it showed.** An independent review prepared a model with the flag `amount >= 10000`. A claim with no amount scored 0.731, where the float model gave 0.018.

**Cause.** `prepare` wrote `a <= b` as `1 − (b < a)`, which is 1 for NaN.

**Fix.** On floats that the card computes, it is `Less` plus `Equal`. That goes by the input's type, and not by its samples, which may all be 0 or 1.

An independent review broke the first fix with `Log(a) <= k`, where the NaN comes from a value that the model computes. The rule now covers any function that may give NaN, as does `IsNaN`.
`test_a_nan_that_the_model_deals_with_is_dealt_with_alike` checks that.

**Test.** `test_a_missing_value_passes_no_comparison`.

**Cost.** One more stage in the card.
