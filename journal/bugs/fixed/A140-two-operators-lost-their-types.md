# A140: LabelEncoder rounded a double, and Imputer made floats of integers

**How it showed.** We found both while looking for relatives of A131 and A134. A `LabelEncoder` with keys of doubles took 1 + 1e-12 for the key 1, with no mark. A `Div` after an `Imputer` of int64 kept its fraction.

**Cause.** A card's tables have keys of float32. And `prepare` took the result of an `Imputer` for float32, whatever its operand was.

**Fix.** The card compares a double with each key in doubles. An `Imputer` keeps its operand's type.

**Test.** `test_a_category_of_floats_is_found_as_onnx_runtime_finds_it` and `test_imputed_integers_are_divided_as_integers`.

**Cost.** Each key of doubles adds some stages to the card.
