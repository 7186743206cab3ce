# One file, one model

**The problem.** An independent review added eight bytes to a model, two fields of the wrong wire type. ONNX Runtime
skipped them and scored 0.531. Our hand-written reader took them for a bias, and proved and verified 0.020. A local
function named `Identity` and a sparse initializer did the like. Whoever approves a model tests it with ONNX Runtime, so
its author could have one model approved and another proved.

**Options.**

1. *Mend the hand-written reader.* It would still skip whatever nobody had thought of, which was the cause.
2. *Unmarshal with the real protobuf types, and refuse unknown fields afterwards.* That misses a field that is given
   twice, an integer with excess bits and an unknown enum value, since Go's library keeps no trace of the first two and
   takes the third. Nor does it bound what is allocated.
3. *Check the bytes against the descriptor of onnx.proto, and then unmarshal.* Chosen. The check is one loop that knows no
   field by name, and it counts messages, which bounds memory. Reading the 62 MB model takes 31 ms.

**What an operator is** comes from ONNX Runtime too. `generate.py` writes down its signatures for three domains, and a
test fails if they go stale. A list written by hand would have needed the attributes and types of every version of
every operator. The signatures can't say whether the importer *uses* an attribute, so each node notes which were read,
and one that was not is a refusal. An operator that is added later is thus strict by default.

**External data** is moved into the model when the command line reads it. A folder of files would have needed a new
format for publishing, and paths on the cluster's nodes. The cost is protobuf's limit of 2 GiB.

**The test** makes small graphs with odd attributes, mutates two in three, and compares outputs wherever both sides take
the file. ONNX Runtime runs with constant folding on and its rewriting of quantized nodes off.

| Reader | Files | Both ran | Two meanings | We took it, and ONNX Runtime didn't |
|---|---|---|---|---|
| 23ac7a9 | 4,000 | 1,296 | 87 | 660 |
| Now | 200,000 | 44,050 | 0 | 1,927 |

Most of the last column lack a kernel in the latest opset, or import an opset that is too new and that no node uses. A
file that ONNX Runtime can't run has no second meaning, so the test only bounds their share.

**The wrong guess** was that a strict parser and signatures would be enough. Reading the operators found that constants
saturated where ONNX Runtime wraps, that `QGemm` spread a bias for each row over the channels, and that a training-mode
`BatchNormalization` passed for inference. After those were fixed, the test still found:

- `Scaler` on three or more dimensions, which ONNX Runtime doesn't broadcast along the last.
- A cast to int32 that overflows, and is then clipped or cast back.
- A panic, on a product along a fixed batch axis.
- Nodes on which **ONNX Runtime disagrees with itself**. It folds `Shape` by ONNX's shape inference, which differs from
  its kernels for a negative axis of `Squeeze` or `Unsqueeze` before opset 11, for an empty list of axes, and for a slope
  that widens `PRelu`'s input. No declaration need be false. The first showed in one file of 200,000. With a `Shape` after
  a quarter of the steps, and more lists of axes, 15 of 80,000 showed such cases. A new operator needs a step in
  `hostile.py` for this reason.

The test first allowed 5% of a file's outputs to differ. One file in 200,000 passed that, with a float bias that we round
to the accumulator's units, as documented, so it now allows 10%. It therefore can't see a difference that few inputs
reach, such as one row of a large table.
