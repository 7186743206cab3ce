# CON10. A module's file took no batch

**Found by** an independent test of the clients.

**How it showed.** ONNX Runtime refused five rows for the prepared file of a two-layer module, though the reference promises any batch.

**Cause.** A module is exported for one request, and the new file declared the export's batch of 1.

**Fix.** The new file's graph always had an axis for the requests. It is now declared open if every output of the module has a row. A file in floats whose requests vary in length still takes one at a time, as does one whose original has a fixed batch of 1.

**Test.** `test_the_new_file_takes_a_batch`, in `make check-prepare`. That failed before the fix.

**Cost.** None.
