# FM4. Many neighbours were refused

**Found by** an independent test of the first fix of [ZM2](ZM2-trees-after-two-projections.md).

**How it showed.** Neighbours of 800 rows and 10 columns took too much memory to import.

**Cause.** Each training row's sum was added in order by itself, in twenty nodes.

**Fix.** All rows are added at once.

**Test.** `test_many_neighbours`.

**Cost.** None.
