# NM2: A Gelu's tail was cast to bool

**Who found it.** `make check-importer`, in file 23635 of 40,000 in floats.

**How it showed.** 16 of 288 values differed from ONNX Runtime's, with no mark.

**Cause.** The file casts a `Gelu` to bool. ONNX Runtime's is 0 at −5.3, and ours only by −8. Ours is within its stated error, but the cast makes a whole unit of it. `prepare` guards such a jump, and this file was not made by it. A quantized file's table had the same flaw.

**Fix.** A file in floats that `prepare` did not write is unfit if it casts to bool or to an integer anything that follows an inexact function. A quantized file is unfit if a table casts such a result to bool while it is within 2^-21 of 0, and not 0. No table could use a cast to integers before either.
We weighed a proved mark. It would change the commitments of files that are frozen, and repeat `prepare`'s bounds in Go.

**Test.** `TestAFileInFloatsMayNotCastAnInexactResult` and `TestATableMayNotCastWhatLastBitsDecide`. The check of random files still compares the unfit ones. Beyond those of `make test`, it lets one differ if it is refused.

**Cost.** Such a file in floats is refused even if its values never come near a jump. No commitment changes. `prepare`'s files are known by their producer's name, which a hostile author can copy. [NM3](NM3-other-jumps-have-no-guard.md) is what is left.
