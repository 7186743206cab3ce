# A73: a jump that was small beside the samples was not watched

**How it showed.** An independent tester broke the fix for A41 with `Where(total > 500, total, 0)` and samples of up to 300,000. A total of 457, which is due nothing, was paid 522, with no mark.

**Cause.** To pass over `Where(x > 0, x, 0.1 * x)`, which doesn't jump, `prepare` compared the two outcomes at the nearest codes and ignored a difference of under 16 steps. Coarser codes hid greater jumps.

**Fix.** The outcomes are compared at the edge itself, where those of a continuous function agree. Only a difference of under 2^-20 of the function's range is ignored, as float32's own noise, whatever the precision is.

**Test.** `test_a_jump_that_is_small_beside_the_samples_is_reported`.

**Cost.** Such a model gets 16 bits and a watch. Files must be prepared again.
