# A support vector machine's probabilities were up to 0.005 off

**How it showed.** `prepare` refused an `SVC(probability=True)` for an error of 1.9% of its spread. One whose spread was greater would have been written, and its small probabilities would have been up to a thousand times too great, with no mark.

**Cause.** The plain graph ended at Platt's sigmoid. libsvm, and so ONNX Runtime, then couples the classes by an iteration that stops early.

**Fix.** `_coupled` in `spell.py` repeats that iteration. A quantized model keeps the sigmoid.

**Test.** `test_a_support_vector_machines_probabilities_are_libsvms` in `python/tests/test_fidelity.py`.
