# A25: in a prepared model, the root of a negative value gave a number

**How it showed.** While A2 was being fixed. Where a hidden value was negative, its `Sqrt`, `Log` or `Pow` gave the least value that the samples had led to, with no warning. The float model gives NaN.

**Cause.** A code can't be NaN, so `prepare` put a number in its place, and nothing recorded that.

**Fix.** The file also quantizes whether the function gave NaN, and lists that among the values that set the proved flag. The result is then marked as saturated. A value within half a code of 0 counts as 0.
Sending NaN to an end of the codes was not taken: a bounded function's ends are not watched, and a variance that rounding had made negative would get the largest root.

**Test.** `test_an_activation_outside_the_domain_of_a_function_is_reported`.

**Cost.** Two more lookups for each value of such a function. Files must be prepared again.
