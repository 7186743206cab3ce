# NM3: Other jumps have no guard in a file that was not prepared

**Who found it.** A search for siblings of [NM2](NM2-a-gelus-tail-was-cast-to-bool.md). **Part of it is open.**

**How it showed.** In a file in floats that was written by hand, the `Floor` of the `Gelu` of −7.9 is −1, and ONNX Runtime's is 0. A quantized file that casts `Exp(Log(x))` of an input to an index took row 185 for 186. The same before trees took another branch. None was marked.

**Cause.** Only `prepare` bounded a function's last bits.

**Fix.** On an input, before quantizing or trees, the card gets one more reading (package `nudge`). It computes each jump again with each `Log` or `Exp` moved five units either way, and saturates if the jump moves. So a file that buckets an amount by its logarithm still works, and released verifiers give the mark too.
A file in floats that `prepare` did not write is unfit if any jump but a last `ArgMax` follows such a function. `prepare` takes that file as it is.

**What is left.** A jump inside a quantized file's table, or after its last codes. A mark would need a flag from each of the five ways in which a table is emitted. A refusal would hit `Sigmoid(x) > 0.5`. An input's jump in doubles, or a reading with over 4,096 jumps, has no guard either.

**Test.** Three in `test_last_bits.py`, which failed before. One of them asked for an answer from the file in floats, and now asks for the refusal and then a right answer once it is prepared. `test_nor_does_the_floor_of_a_quantized_values_gelu` is expected to fail.

**Cost.** A guarded file gets a new commitment, of the importer's version 3, and a larger card. Its published versions [keep theirs](ZM1-a-version-of-the-last-release-cannot-be-published-again.md). A value that lies on a bin's edge after `PowerTransformer` is marked.
