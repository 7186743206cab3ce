# MOD2. A null of Arrow or Polars was an unknown category

**Found by** an independent test of models.

**How it showed.** One Parquet file got the model's scores from `submit`, and others from Python once Arrow or Polars had read it: 0.297 for 0.727, with no mark.

**Cause.** Those libraries give `None` for a null. A fitted encoder may tell `None` from NaN, so Python sent `sliceproof:none`, where Go sent the gap that training saw.

**Fix.** A null of those libraries becomes an object of its own, at any depth, and is sent as Go sends it. So is a column of floats that are all null.

**Test.** `test_a_null_is_not_pythons_none`, and "a null beside None" among [the shared cases](../../one-meaning.md).

**Cost.** None.
