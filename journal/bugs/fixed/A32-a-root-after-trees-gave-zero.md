# A32: the root of a negative sum of trees gave 0

**How it showed.** `Sqrt`, `Log` or a fractional `Pow` of a negative sum of two trees gave 0, where the true result is NaN.

**Cause.** A result had no NaN, and no request can be refused once it has been through the trees. Only a function of one tree's leaf was checked.

**Fix.** The result is NaN, by the fix of A33. The first fix refused the file if intervals, from the least and greatest leaves, allowed such a root. An independent review showed that it also refused a root that a `Where` guards,
and that refusal has gone.

**Test.** `TestWhatFollowsTreesIsComputedOrRefused`.

**Cost.** That of A33.
