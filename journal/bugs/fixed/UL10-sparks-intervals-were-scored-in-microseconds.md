# UL10: Spark's intervals were scored in microseconds

A second independent test of the clients found it.

**How it showed.** Two days scored 101 in place of 1.

**Cause.** Spark stores a plain integer, and names the type only in its own metadata.

**Fix.** That is read too, and the column refused.

**Test.** `TestSparksIntervalsAndTotalsOfFloat32AreRefused`.

**Cost.** None.
