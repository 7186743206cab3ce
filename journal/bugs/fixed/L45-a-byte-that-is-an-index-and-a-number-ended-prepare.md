# L45: a byte that is both an index and a number ended prepare

**How it showed.** An independent tester used a uint8 category both as the index of a table of 6 rows and as a number. `prepare` ended with ONNX Runtime's error for the index 255.

**Cause.** The search for extremes took the shorter of two lists of values to try, which was the byte's two limits, if it had met those first.

**Fix.** An index takes the rows of its shortest table, whatever else reads it.

**Test.** `test_a_byte_may_be_both_an_index_and_a_number`.
