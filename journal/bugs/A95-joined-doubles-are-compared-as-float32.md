# A95: joined doubles are compared as float32

This is open. An independent tester found it around the fix for A49.

**How it showed.** Unix times within 60 s of a deadline were on the wrong side half of the time, with no mark, if they went through a `Concat` or had missing values filled first. So was an input that was compared directly, if an earlier node cast it to float and back for another use.

**Cause.** `convert._centered` compares as doubles only an input that has at most been moved, and one cast to float rules out every use of that input.

**Test.** `test_doubles_that_are_joined_or_also_cast_are_compared_exactly` is expected to fail.
