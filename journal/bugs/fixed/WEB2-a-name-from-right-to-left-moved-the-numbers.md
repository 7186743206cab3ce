# WEB2. A name that is written from right to left moved the numbers

**Found by** an independent test of 0.3.0's pages, in Chromium.

**How it showed.** Beside a Hebrew name, `2.8907627e-06` was drawn as `2.8907627`, and two probabilities swapped places.

**Cause.** The name and the numbers were one run of text.

**Fix.** Each quoted name of a fact is in a `<bdi>`.

**Test.** `TestANameFromRightToLeftMovesNoNumber` looks at where each digit is drawn. It failed before.

**Cost.** None.
