# G21. Quantizing many rows used up the time for the stores

**Who found it.** A test of the fix for P9 failed by chance, in two of four runs under the race detector on busy cores.

**How it showed.** An `infer` of 900 wide rows was answered 503, "the stores could not be reached in time", where 413 was due. The stores were well. A gateway that stayed as busy would have said so at every attempt, also to a call that fits.

**Cause.** The 8 s for the stores began before the rows were quantized.

**Fix.** They begin afterwards.

**Test.** `TestQuantizingRowsDoesNotUseUpTheStoresTime`, on a fake clock.

**Cost.** None.
