# MS2: A logarithm of doubles put round amounts into the wrong band

**Who found it.** A search for MO3's mistake in other types.

**How it showed.** In doubles, `Floor(Log(x) / Log(10))` was one too small for 10, 100 and 10,000, and the cube root of 1,000 fell on the other side of 10.

**Cause.** The card's series are within a part in 10^12, and a `Floor` followed. ONNX Runtime itself gives two answers for those logarithms, according to the size of its batch.

**Fix.** Doubles get the bounds of [MO3](MO3-round-amounts-fell-into-the-wrong-band.md), which the card computes.

**Test.** `test_so_is_one_of_doubles` in `test_misreadings.py`.

**Cost.** A tie that was right by luck is marked. The logarithms of 1, of small powers of two and of the doubles beside e are not, since engines agree on those.
