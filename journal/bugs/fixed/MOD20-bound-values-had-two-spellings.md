# MOD20. Bound values were spelled in two ways

**Found by** an independent test of models.

**How it showed.** Python refused a bound `Decimal`, and rejected the true receipt of a Parquet row with a bound NaN or infinity.

**Cause.** Go and Python each spell a bound value, and nothing compared them.

**Fix.** Python spells a decimal. In Go a NaN is a gap, since pandas saves it as a null, and infinity is `inf`. `salt` and `audit` also try the earlier spelling.

**Test.** The bound columns among [the shared cases](../../one-meaning.md).

**Cost.** A run that 0.3.0 began on a Parquet file with such values can't be resumed.
