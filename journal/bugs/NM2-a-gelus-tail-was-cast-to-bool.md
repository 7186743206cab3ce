# NM2: A Gelu's tail was cast to bool

**Who found it.** `make check-importer`, in file 23635 of 40,000 in floats. **It is open.**

**How it showed.** 16 of 288 values differed from ONNX Runtime's.

**Cause.** The file casts a `Gelu` to bool. ONNX Runtime's is 0 at −5.3, and ours only by −8. Ours is within its stated error. The test nudges ONNX Runtime's values to explain such a case, and none of its random nudges fitted this one.

**Fix.** None. `prepare` guards a jump after a `Gelu`, but this file was not made by it.

**Test.** `make check-importer` fails on it.

**Cost.** None.
