# S88. A `Round` of an `ArgMax` of the inputs is refused

This bug is open. It was noticed while another was being fixed.

**How it shows.** A model ends in `Round` of the `ArgMax` of an input. `prepare` refuses it, and says that `sliceproof.watch` lists a node that doesn't quantize an activation that is proved. The user wrote no such node. With `Floor`, with nothing, or with a `MatMul` before the `ArgMax`, it is prepared.

**Cause.** `prepare` writes a watch that the importer can't prove. Why it does so only for this shape has not been found, and no fix has been tried. The `Round` changes nothing there, so it can be left out.

**Test.** `test_the_place_of_the_greatest_input_can_be_rounded`, in `python/tests/test_prepare.py`, is expected to fail.
