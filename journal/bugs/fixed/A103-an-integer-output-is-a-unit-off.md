# A103: an output of integers could be a unit off

An independent tester found it around the fix for A90.

**How it showed.** A sum of two floats of 50 to 120 was cast to int64. About half of the requests whose sum was nearly whole were a unit off, with no mark and no warning. So were a few in a hundred of ordinary requests of a like model.

**Cause.** `ports._integers` takes the cast for a watched jump, since it is among the doubts. `doubts._near_jumps` then takes it for a quantity, as [A72](A72-a-rounded-price-was-always-marked.md) allows, and marks nothing. So an output of integers is not always exact, which the fix for A90 meant it to be.

**Fix.** No jump is slight if an output of integers is computed from it.

**Test.** `test_an_output_of_integers_that_is_a_rounded_sum_is_exact_or_reported`.

**Cost.** Such an output is marked wherever the sum is nearly whole. Once it spans some thousands of units that is most results, of which `prepare` warns. As a float it is not marked.
