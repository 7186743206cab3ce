# A6: a prepared model looked up the wrong row

**How it showed.** An independent review prepared a model that embeds `policy % 1000`. Policy 20,000,001 got the row of 20,000,000. An index that the model computed from two inputs got row 0 if it was negative, and the last row if it was too large.

**Cause.** `prepare` computes integers in float32, and checked only the samples for 2^24. It clipped a computed index to the table.

**Fix.** The file now has guards (`guards.py`), with which the card refuses a request if an integer that must be exact reaches 2^24. They cover what is computed from an input, as in `31·x % 1000`, and comparisons with large constants.
A computed index counts from the end if it is negative, and so does one into an activation or of a scatter, which had the same fault.

**What is left.** A computed index that is outside its table is reported as saturated, where ONNX Runtime refuses the request. Only the card can refuse, and such an index is not known until the model runs. Refusing the model instead would refuse every crossing of two integers.

An independent review broke the first fix: integers of several inputs were still rounded (A40), and one that was cast to a double before a comparison had no guard. It now has one (`test_an_integer_that_is_compared_as_a_double_is_exact_or_refused`).

**Test.** `test_an_integer_that_float32_lacks_is_refused`, `test_a_computed_index_counts_from_the_end_or_is_reported` and `test_a_negative_index_into_an_activation_counts_from_the_end`.
`test_a_computed_index_that_is_outside_its_table_is_refused` was expected to fail.

**Cost.** A guard takes one more code for each value. A model that compares integers beyond 2^24 in its samples, such as dates, is now refused. A table with computed indices may have 32,767 rows, which is one fewer.

**What ended it.** In floats, every request that ONNX Runtime refuses for its index is marked, and the outputs of a marked result mean nothing. The test is `test_a_computed_index_that_is_outside_its_table_is_marked`. See [Preparing in floats](../../prepare-in-floats.md).
