# TXT9. A frame with columns and `max_length` crashed `prepare`

**Found by** an independent test of texts and claims' lines.

**How it showed.** A data frame with `columns=` and `max_length` ended in `KeyError: 0`.

**Cause.** The code iterated over a table as if it were rows.

**Fix.** `modules._rows` makes rows of it, whether its cells are numbers or lists. If no samples differ in length, the input that varies is the longest that `forward` takes at another length.

**Test.** `test_a_frame_has_a_claims_lines_and_its_facts`, in `make check-prepare`. That failed before the fix.

**Cost.** None.
