# S88. A `Round` of an `ArgMax` of the inputs was refused

**How it showed.** It was noticed while another bug was being fixed. A model ended in `Round` of the `ArgMax` of an input. `prepare` refused it, and said that `sliceproof.watch` lists a node that doesn't quantize an activation that is proved.

**Cause.** The importer leaves an `ArgMax` to the verifier if only simple arithmetic follows it, as `Round` is and `Floor` is not. The file watched a value of that arithmetic, and only the proof can set the flag.

**Fix.** An `ArgMax` or a `Softmax` is proved if a watched value follows it. Every such file was refused before, so no other changes.

**Test.** `test_the_place_of_the_greatest_input_can_be_rounded`, in `python/tests/test_prepare.py`.
