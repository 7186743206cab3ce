# MO15: Classes that are not sorted were called misread

**Who found it.** An independent test of prepared models.

**How it showed.** A `ZipMap` of "ok" and "fraud" was refused, with an error of 203%.

**Cause.** ONNX Runtime's dictionaries are sorted, and `prepare` compared their values in that order.

**Fix.** They are read in the order of the node's labels.

**Test.** `test_classes_need_not_be_sorted`.

**Cost.** None.
