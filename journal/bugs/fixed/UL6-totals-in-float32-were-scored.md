# UL6: totals in float32 were scored

A second independent test of the clients found it.

**How it showed.** A Parquet file of float32 had a row of totals, which got a score.

**Cause.** Sums were compared more finely than a float32 can hold them.

**Fix.** They are compared to 2e-6, unless one term is nearly the whole sum.

**Test.** `TestSparksIntervalsAndTotalsOfFloat32AreRefused`.

**Cost.** None.
