# KN6: Quantized models gave wrong scores with no mark

**Who found it.** The guide admitted it, and an independent test showed it.

**How it showed.** With `bits="auto"`, a sigmoid of the difference of two amounts was over 0.1 off for 235 of 400 requests near the tie, and none was marked.

**Cause.** Only the samples were measured, and they seldom lie where rounding decides a score. The marks of 0.1.0 had been deleted.

**Fix.** `probe.py` looks for such places. It mixes samples, halves the way between two towards the greater change, and shrinks requests towards zero and towards flat rows. If an unmarked score is off by over ten times the tolerance, `steep.py` marks steep functions, flat rows of a normalization and ties of an inner `ArgMax`, with ever wider margins. If none will do, `prepare` tries a finer precision, and then refuses. A model in which nothing is found gets the same file as before.

Refusing without marks came first, and refused five of the tests' models, an exported attention among them. Bringing back 0.1.0's estimates was not tried, since [each of their fixes had opened another bug](../../prepare-in-floats.md).

That left 25 of the 68 tests failing, for three reasons.

- *Jumps.* A search needs luck to find one, and none is needed: every comparison, rounding or `ArgMax` of a rounded value is wrong somewhere. `jumps.py` now marks each, within twice the greatest error that its operand shows. The flat rows of the search give the errors that add up.
- *Small scores.* They were measured by a range that a few large samples had made. They are now measured by their own size. The search also tries the samples themselves, other flags and bytes, and inputs that are nearly equal.
- *No mark will do.* Quantizing only saves cost, so a small model that misses the tolerance in any score is kept in floats. So is any model that `bits="auto"` would mark in over 0.8% of its samples.

Keeping every small model in floats would have passed the tests too, and mended no large one.

**Large models** were still allowed ten times the tolerance, for fear that trained networks would lose their quantizing. Measuring showed no need: the worst score of any of the tests' exports was 0.28% off, and MiniLM, its reranker and DistilBERT pass at the precision that they had. But a confident perceptron of a million weights was 2.3% off in 6 of 1,000 ordinary requests. Now every size is held to two thirds of the tolerance in the search, and to all of it on the held-out samples. A large model tries the finer precisions before floats.

The search had three more gaps. It confirmed only 256 suspects, left out most samples of a large model, and tried nothing if the original was quantized or ONNX Runtime could not load it.

**What is left.** The margins are measured, and not proved. The search adds only some 40 requests to a very large model's samples.

**Test.** `test_quantized_marks.py` runs the 68 tests of hard requests with `bits=` again. 42 failed before, and none does. Its `JumpsTest` holds ordinary classifiers to 16 bits and under 1% of marks. Both tests of `LargeModelsTest` failed before.

**Cost.** Up to 3,000 more runs of both files for each precision that is tried. A marked function costs two more lookups for each value, and an `ArgMax` three. With `bits="auto"`, 6 of the tests' 39 exports are now kept in floats, and so is a language model that ends in an `ArgMax`. DINOv2 was 1.4% off in the search, and now takes the finest precision, with a file twice as large. Preparing a trained network took about twice as long on a crowded machine, and six times for DINOv2.
