# VC1: a named index was taken as a value

An independent test of the fixes to tables found it.

**How it showed.** With `--columns-in-order`, a Parquet file's index named `claim` stood in for a missing column. An index named `id` won over a column `ID`. No release had this.

**Cause.** CL1's fix added every named range to the header.

**Fix.** It is added only if a request needs its name, and no column has that.

**Test.** `TestNoIDIsDroppedAndNoIndexIsAValue`.

**Cost.** None.
