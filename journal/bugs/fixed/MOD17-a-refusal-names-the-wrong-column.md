# MOD17. A refusal named the wrong column

**Found by** an independent test of fitted models.

**How it showed.** A gap in `make` was refused as `"fault": "holder" is not among the values that the model knows`.

**Cause.** The refused value was traced back through each stage's first operand, which in a test such as 0 < x is a constant.

**Fix.** `blame` in package receipt follows the first operand that comes from the request.

**Test.** `test_a_refusal_names_the_column_of_the_gap` in `test_fitted_closed.py`. It fails with 0.3.0's program.
