# NM3: Other jumps have no guard in a file that was not prepared

**Who found it.** A search for siblings of [NM2](NM2-a-gelus-tail-was-cast-to-bool.md).

**How it showed.** In a file in floats that was written by hand, the `Floor` of the `Gelu` of −7.9 is −1, and ONNX Runtime's is 0. A quantized file that casts `Exp(Log(x))` of an input to an index took row 185 for 186. The same before trees took another branch. None was marked.

**Cause.** Only `prepare` bounded a function's last bits.

**Fix.** A file in floats that `prepare` did not write is unfit if any jump but a last `ArgMax` follows such a function. `prepare` takes that file as it is.

**What failed.** For inputs, db26c1a0 gave the card one more reading. It computed each jump again with each `Log` or `Exp` moved five units either way, and saturated if the jump moved. That marked the wrong rows.
But an independent test showed that ordinary data lies exactly on such jumps. `PowerTransformer` before bins marked 497 of 500 counts, the floor of a logarithm to base 2 marked 434, and to base 10 it marked 209. All had been right. It also changed the commitment of a plain `PowerTransformer`. So we took it out.
Only ONNX Runtime's own bits could tell those rows from the wrong ones, and a card's `Log` is frozen.

**What 0.2.1 left.** Any jump in a quantized file, or before trees alone. A refusal would hit `Sigmoid(x) > 0.5`, and the same ordinary files.

**Test.** `test_a_floor_of_a_gelu_in_floats_must_be_prepared`. It used to ask for an answer from that file, and now asks for the refusal, and for a right answer once the file is prepared.

**Cure.** The judge is now the file's [exact form](../../one-judge.md), which has the same commitment and only one answer in any runtime. Nothing is marked or refused for it. `test_exact.py` has the index, the floor and the trees.

**Cost.** Such a file in floats is refused even if its values never come near a jump.
