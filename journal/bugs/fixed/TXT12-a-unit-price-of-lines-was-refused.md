# TXT12. A unit price of lines was refused

**Found by** an independent test of texts and claims' lines.

**How it showed.** With `max_length`, `(amounts / units).amax(1)` was refused for a `QuantizeLinear` that the model doesn't have.

**Cause.** That node is how a file has the card look for a divisor of −0. The importer took none along the varying axis.

**Fix.** It takes one that is watched with no codes, and that no node or output reads. The card then looks at each position.

**Test.** `TestAGraphThatCouldTellItsClassIsRefused`, which failed before the fix, and `test_a_line_may_be_a_divisor_and_its_negative_zero_is_marked`. The script that first showed the bug passes.

**Cost.** One more code for each divisor of each line.
