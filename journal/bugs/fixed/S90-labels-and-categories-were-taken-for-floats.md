# S90: labels and mapped categories were taken for floats

**How it showed.** An independent tester divided a classifier's label by 10, and got 2.5 for 2, with no mark. So it was with a `CategoryMapper`, and with a `LabelEncoder` that has a `values_tensor`. Mapped values of 20,240,100 and 20,240,101 were equal, and so were two close doubles.

**Cause.** `prepare` gave the type float32 to every result of `ai.onnx.ml` that had no `values_int64s`. And a card's tables hold float32, while what the card computes counts as exact.

**Fix.** Each such result has the type of its table or its labels (`ml.result_type`). A table with an integer that float32 lacks is refused. One with such a double is read in the proof, so a near tie after it is marked.
Strings that the model computes, other than its classes, used to end `prepare` with a traceback, and are now refused.

**A relative (A150).** `prepare` takes the codes of a quantized file for floats, and doesn't round them. A `Cast` of them to int64 therefore truncated, and half the results were a unit off. The report warned of that. Such a cast, a division, a comparison and an index of codes are now refused.

**Test.** `test_labels_and_mapped_categories_are_divided_as_integers`, `test_mapped_doubles_that_float32_takes_for_one_are_told_apart_or_reported`, `test_a_category_that_is_mapped_to_an_integer_which_float32_lacks_is_refused`,
`test_strings_that_the_model_computes_are_refused_unless_they_are_classes` and `test_a_model_that_takes_quantized_codes_for_integers_is_refused`.

**Cost.** Such a table of integers is refused even if the model only casts its values to floats.
