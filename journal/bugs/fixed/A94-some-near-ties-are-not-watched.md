# A94, A96: some near ties were not watched

An independent tester found these around the fixes for A53 and A50.

**How it showed.** Each of these had no mark.

- A94: with `d = a - b`, `Relu(d) - Relu(d - 1)`, `d / (1 + Abs(d))` and `Atan(d)` were over 0.5 off in 40 to 88% of near ties. So was `Sigmoid(a - b)` in some, where the amounts reach 100,000 but are within 1,000 of each other.
- A96: with 400 equal inputs and no hidden layer, `Softmax(s)[0] > 0.5` was wrong in 7 of 60 requests, and `ReduceMax(s) > 0.5` in 50.

**Cause.** Each watch recognized a shape of graph. Steepness needed bounds that calibration could derive, and looked at the step of the operand's codes, not at its error. Errors that add up were known only for a sum of inputs.

**Fix.** `errors.py` carries a bound on the error through every node, with the rounding of the weights. `curves.py` computes how far each function can move within that error, so it does not matter how the function is written.
`doubts.py` marks a result wherever that is a jump, or over 5% of the function's size. What a function can move by elsewhere is its own error, and is carried on. Where the bound is of no use, the margin is an estimate, and the report says so. That is what is left, and is [A50](A50-rounding-errors-can-pass-the-margin.md).

We tried it on random graphs of up to three layers, with 20 kinds of function and gains of up to 100,000. Their requests were found by bisecting towards the steepest place between two inputs, half of them of equal values.
A graph failed if a result that was not marked was off by a fifth of the output's size. Before the fix 31 of 115 failed. Of 375 graphs that the fix had not been tried on, four failed. The report called three of them not accurate, and the fourth had estimates. None failed whose report had neither a miss nor an estimate.

**Fixes that failed.**

- The bound everywhere. It marked every result of naive Bayes and of a small DLRM, since it holds for the ends of all ranges at once.
- The bound only where it marks few samples. A steep function then fed another, whose samples all missed the step, and 6 of 115 graphs failed.
- The bound over the root of the number of roundings, as a likely error. That too marked every result of naive Bayes.
- Marking wherever an `Exp` is steep. In a softmax that is spelled out, the greatest score is always there. It is now left alone if nearly all samples are there and the outputs are accurate.
- The bound for a last `Sigmoid` or `Clip` of an input that is read in parts. It is the largest part's, and marked 97% of the results of a logistic regression with 1% of amounts in the millions. Such a function is left alone if it would mark over a fifth of the samples and the outputs are accurate, and the report then speaks of an estimate.

**Test.** `test_a_steep_function_is_reported_however_it_is_written`, `test_a_sigmoid_of_two_amounts_that_are_near_each_other_is_reported`, `test_rounding_errors_that_add_up_are_reported_behind_a_softmax_or_a_maximum`,
`test_a_peak_that_is_narrower_than_a_code_is_reported` and `test_functions_that_are_steep_only_together_are_reported`.

**Cost.** None of the tests' 39 models is refused or takes more bits. Four are now split, which doubles their weights, and five mark one or two more of 50 samples. Of 53 scikit-learn pipelines on five data sets, about twenty more are split, and ten mark 1 to 5% more results.
One naive Bayes model, which the report already called not accurate, now marks all its results. Of the random graphs, which are far steeper than trained ones, over a third mark more than a fifth of their samples, where an eighth did. Files must be prepared again.
