# NM3: Other jumps have no guard in a file that was not prepared

**Who found it.** A search for siblings of [NM2](NM2-a-gelus-tail-was-cast-to-bool.md). **It is open.**

**How it showed.** In a file in floats that was written by hand, the `Floor` of the `Gelu` of −7.9 is −1, and ONNX Runtime's is 0. A quantized file that casts `Exp(Log(x))` of an input to an index took row 185 for 186. Neither was marked.

**Cause.** Only `prepare` bounds a function's last bits. The steps before trees have no such bounds either, but we did not try those.

**Fix.** None. NM2's refusal would also hit ordinary files that work, such as one that buckets an amount by its logarithm. A mark would change their commitments, and we did not build one.

**Test.** Two expected failures in `test_last_bits.py`.

**Cost.** None.
