# KN6: Quantized models gave wrong scores with no mark

**Who found it.** The guide admitted it, and an independent test showed it.

**How it showed.** With `bits="auto"`, a sigmoid of the difference of two amounts was over 0.1 off for 235 of 400 requests near the tie, and none was marked.

**Cause.** Only the samples were measured, and they seldom lie where rounding decides a score. The marks of 0.1.0 had been deleted.

**Fix.** `probe.py` looks for such places. It mixes samples, halves the way between two towards the greater change, and shrinks requests towards zero and towards flat rows. If an unmarked score is off by over ten times the tolerance, `steep.py` marks steep functions, flat rows of a normalization and ties of an inner `ArgMax`, with ever wider margins. If none will do, `prepare` tries a finer precision, and then refuses. A model in which nothing is found gets the same file as before.

Refusing without marks came first, and refused five of the tests' models, an exported attention among them. Bringing back 0.1.0's estimates was not tried, since [each of their fixes had opened another bug](../prepare-in-floats.md).

That left 25 of the 68 tests failing, for three reasons.

- *Jumps.* A search needs luck to find one, and none is needed: every comparison, rounding or `ArgMax` of a rounded value is wrong somewhere. `jumps.py` now marks each, within twice the greatest error that its operand shows. The flat rows of the search give the errors that add up.
- *Small scores.* They were measured by a range that a few large samples had made. They are now measured by their own size. The search also tries the samples themselves, other flags and bytes, and inputs that are nearly equal.
- *No mark will do.* Quantizing only saves cost, so a small model that misses the tolerance in any score is kept in floats. So is any model that `bits="auto"` would mark in over 0.8% of its samples.

Keeping every small model in floats would have passed the tests too, and mended no large one.

**What is left.** A large model's score may be off by ten times the tolerance, as a share of the range. The margins are measured, and not proved. The search gives a very large model only 60 requests, and tries only the samples of a file that was quantized already.

**Test.** `test_quantized_marks.py` runs the 68 tests of hard requests with `bits=` again. 42 failed before, and none does. Its `JumpsTest` holds ordinary classifiers to 16 bits and under 1% of marks.

**Cost.** Up to 1,500 more runs of both files for each precision that is tried. A marked function costs two more lookups for each value, and an `ArgMax` three. With `bits="auto"`, 6 of the tests' 39 exports are now kept in floats, and so is a language model that ends in an `ArgMax`.
