# KN6: Quantized models gave wrong scores with no mark

**Who found it.** The guide admitted it, and an independent test showed it. **It is only partly fixed.**

**How it showed.** With `bits="auto"`, a sigmoid of the difference of two amounts was over 0.1 off for 235 of 400 requests near the tie, and none was marked.

**Cause.** Only the samples were measured, and they seldom lie where rounding decides a score. The marks of 0.1.0 had been deleted.

**Fix.** `probe.py` looks for such places. It mixes samples, halves the way between two towards the greater change, and shrinks requests towards zero and towards flat rows. If an unmarked score is off by over ten times the tolerance, `steep.py` marks steep functions, flat rows of a normalization and ties of an inner `ArgMax`, with ever wider margins. If none will do, `prepare` tries a finer precision, and then refuses. A model in which nothing is found gets the same file as before.

Refusing without marks came first, and refused five of the tests' models, an exported attention among them. Bringing back 0.1.0's estimates was not tried, since [each of their fixes had opened another bug](../prepare-in-floats.md).

**What is left.** A class is not marked at a tie. A score that is small beside the samples' range can be wrong by much of its own size. The search gives a large model only 40 requests, and skips a file that was quantized already.

**Test.** `test_quantized_marks.py` runs the 68 tests of hard requests with `bits=` again. 42 failed before, and 25 still do. Those are marked as expected to fail.

**Cost.** Up to 1,000 more runs of both files for each precision that is tried. A marked function costs two more lookups for each value.
