# A61: prepare made a small column of an output a constant, and reported no loss

**How it showed.** An independent tester prepared a regression of a cost of about 20,000 and a risk of about 0.5. The verified risk was 0 for every claim, and the report gave an error of 0.03%.

**Cause.** An output and a matrix of weights have one scale each, so the small column was under one step. The report pooled the squared errors of all columns, so the large one hid that, from the choice of bits too.

**Fix.** The report has a new figure, `worst`, which holds each column to its own spread. It is a miss above 20%, and counts in the choice of bits.
Where an output's columns differ over sixteenfold in size, each is divided by a power of two, which goes into the weights, and the card multiplies it back.

**What is left.** That works for a sum, its `Relu`, and a `Concat`, of up to 256 values that no other output reads. For others the report gives a miss. An output of over 256 values is still measured as one column.

**Test.** `test_a_small_column_beside_a_large_one_is_accurate`.

**Cost.** The card of such a model shows each column's size, to a power of two.
