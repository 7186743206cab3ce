# CON1. A bare masked matrix was scored by its hidden values

**Found by** an independent test of the clients, in stage 1.

**How it showed.** `client.score(x)` of a masked array gave 41 wrong scores of 100, with no mark. `{"claim": x}` was right.

**Cause.** A bare matrix went to NumPy without passing the one reader of a caller's objects, and NumPy drops the mask.

**Fix.** It passes that reader.

**Test.** `test_a_bare_matrix_keeps_its_mask`.

**Cost.** None.
