# MO2: A support vector machine lost its distances

**Who found it.** An independent test of prepared models.

**How it showed.** An RBF kernel on unscaled amounts gave a margin of 3.3 × 10^13, where ONNX Runtime gives 1.0003.

**Cause.** A squared distance was computed as |x|² − 2x·v + |v|², which cancels in float32.

**Fix.** The plain graph has a node `Distances`. In floats it subtracts and then squares. Only `bits=` expands it.

**Test.** `test_support_vector_machines` in `test_exporters.py`.

**Cost.** A row now pays for two operations on each number of each support vector, where it paid for one product of matrices. A machine with over 2^24 such numbers needs `bits=`.
