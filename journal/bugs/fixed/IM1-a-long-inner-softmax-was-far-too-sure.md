# IM1: A long inner softmax was far too sure

**Who found it.** An independent test of quantized files.

**How it showed.** The greatest of 30,522 probabilities verified as 0.918, where ONNX Runtime gives 0.788.

**Cause.** Each power was an integer, in units of about n/2^28 of the greatest. A row's whole tail was rounded to 0, and nothing limited n.

**Fix.** A row of over 2,048 values is added with twelve more bits, and one of over 65,536 is refused. The error is then under 1% of the value. Shorter rows are as they were, and keep their commitments.

**Test.** `TestALongInnerSoftmaxCountsItsTail`.

**Cost.** One more lookup for each value of a long row. Such a file gets a new commitment, of the importer's version 3.
