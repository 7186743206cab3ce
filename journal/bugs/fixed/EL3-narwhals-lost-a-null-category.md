# EL3: Narwhals lost a null category

An independent test of the clients found it.

**How it showed.** In a frame of Narwhals over Arrow, a null category was scored as the last one. Arrow's categories of string views raised an error.

**Cause.** NL1's guard knew only a bare array of Arrow, and cast it.

**Fix.** The frame is unwrapped ([EL2](EL2-unknown-objects-went-by-position.md)). Only plain numbers of Arrow or Polars go to NumPy as they are stored. The library itself makes Python's values of any other column.

**Test.** `test_narwhals_hides_no_label`, and `test_a_null_stays_missing` in `make check-frames`.

**Cost.** Such a row now conflicts with its old ID.
