# A53: a function that is as steep as a jump was not watched

**How it showed.** An independent tester of the fix for A41 suggested `Sigmoid(a - b)` of amounts of up to 100,000. Of 200 requests whose amounts were within 10 of each other, 88 were over 0.5 off, with no mark and no miss.

**Cause.** Only functions that are not continuous were watched. No sample was near enough to the step for the report to show it.

**Fix.** A bounded function that rises by over a quarter of its range from one code to the next is watched like a jump.

That left out a softmax, and a function with no bounds. [The fix for A94](A94-some-near-ties-are-not-watched.md) replaced it with one rule for all of them. A softmax is watched where its two greatest scores that are not masked are near each other.

**Test.** `test_a_function_that_is_as_steep_as_a_jump_is_reported_there`, `test_a_softmax_that_is_as_steep_as_a_jump_is_reported_there` and `test_a_steep_softmax_is_reported_where_the_scores_that_are_not_masked_nearly_tie`.

**Cost.** Such a model gets 16 bits and a watch. Files must be prepared again.
