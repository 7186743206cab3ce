# MO14: A cast of a constant crashed prepare

**Who found it.** An independent test of prepared models.

**How it showed.** `CastLike` of an int64 or a double constant raised `KeyError`.

**Cause.** Its second input depends on the request, so the node was not folded.

**Fix.** It is folded whenever its first input is a constant. The report's other exceptions, such as that of a `Concat` of unequal ranks, are unchanged.

**Test.** `test_a_constant_may_be_cast_like_an_input`.

**Cost.** None.
