# A95: joined doubles were compared as float32

An independent tester found it around the fix for A49.

**How it showed.** Unix times within 60 s of a deadline were on the wrong side half of the time, with no mark, if they went through a `Concat` or had missing values filled first. So was an input that was compared directly, if an earlier node cast it to float and back for another use.

**Cause.** `convert._centered` compares as doubles only an input that has at most been moved, and one cast to float rules out every use of that input.

**Fix.** That special case is gone. The card computes in doubles whatever the model does, which is the fix for [A49](A49-doubles-are-compared-as-float32.md).

**Test.** `test_doubles_that_are_joined_or_also_cast_are_compared_exactly`.

**Cost.** That of A49.
