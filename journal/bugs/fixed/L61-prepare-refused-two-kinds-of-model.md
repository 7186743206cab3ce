# L61: two fixes made prepare refuse models that had worked

**How it showed.** An independent tester found that `ArgMax(Sigmoid(input))` was refused, and so was a `LabelEncoder` of 60 doubles whose operand is a float32 cast to a double.

**Cause.** The test for two classes took for granted that the logits have an argument. And every double was compared with each key in turn, which makes too long a run.

**Fix.** Logits that the card could compute are left to the proof, as one function. An operand that has only float32's digits is looked up in a table, without the keys that float32 lacks.

The tester also saw that an `ArgMax` of sigmoids whose best logit is near −11 marks two results in three. That stays, since some of those were wrong before.

**Test.** `test_the_greatest_sigmoid_of_an_input_is_found` and `test_a_float_that_is_cast_to_a_double_is_looked_up_among_many_keys`.

**Cost.** None.
