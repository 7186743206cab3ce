# A53: a function that is as steep as a jump was not watched

**How it showed.** An independent tester of the fix for A41 suggested `Sigmoid(a - b)` of amounts of up to 100,000. Of 200 requests whose amounts were within 10 of each other, 88 were over 0.5 off, with no mark and no miss.

**Cause.** Only functions that are not continuous were watched. No sample was near enough to the step for the report to show it.

**Fix.** A bounded function that rises by over a quarter of its range from one code to the next is watched like a jump.

**What is left.** A function with no bounds, a softmax, and a last `Sigmoid` or a `Clip` of an input that is read in parts are not watched so. They have the ordinary error of their operand times their slope, which the report measures only where the samples are.

**Test.** `test_a_function_that_is_as_steep_as_a_jump_is_reported_there`. `test_a_softmax_that_is_as_steep_as_a_jump_is_reported_there` is expected to fail.

**Cost.** Such a model gets 16 bits and a watch, and a last sum then has a range. Files must be prepared again.
