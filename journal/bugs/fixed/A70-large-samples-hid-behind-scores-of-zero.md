# A70: large samples still ruined ordinary scores if most scores were 0

**How it showed.** An independent tester broke the fix for A62 with a deductible, and with claims of no amount. A payout of 2,754 became 794, or every ordinary payout became 0. The report gave 0.2% and no miss.

**Cause.** The median error and the median deviation were both 0, so only the RMS was left, which the large samples dominate.

**Fix.** Where most of a column's scores are the same, the report also takes the medians of the others. That alone would fail once the large scores are most of those, as they are behind a high deductible. So the report also measures the rows
in which a long-tailed input is small, apart from the others. That is its `small`, and over 5% is a miss. `prepare` then reads the input in parts, as for A62.

**What is left.** As for A62, a hidden layer has one step for all rows, and the report gives a miss if that is too coarse. Fewer than five rows are not measured apart.

**Test.** `test_a_few_large_samples_leave_ordinary_scores_accurate_where_most_are_zero` and `test_the_report_shows_what_happens_to_the_few_scores_that_are_not_zero`.

**Cost.** More models with long-tailed inputs get 16 bits, split products or inputs in parts. Files must be prepared again.
