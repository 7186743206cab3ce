# Importing ONNX: run the graph on symbols

This page describes the first importer, which knew only flat vectors and has since been [replaced](shaped-import.md).

**The problem.** One network reaches us in many spellings. `quantize_static` alone writes a Gelu as one float node
between a dequantization and a quantization, or as five to eight nodes of which some are quantized and some not, and a
bias as an input of `QGemm`, a `QLinearAdd` with a constant, or an `Add`. Other exporters add casts, transposes and float
weights. The tests quantize small networks with five settings in both forms.

**Options.**

1. *Match patterns*, as ONNX Runtime's optimizer does. Not built: every new spelling needs a new pattern, and the files
   that matter are those that we haven't seen.
2. *Run the graph on symbols.* A float tensor is an expression over quantized tensors or over one product. Nothing is
   emitted until the graph quantizes it, and then only its sources matter: one tensor gives a table of 256 entries, two
   give one of 65,536, and a product gives steps. Chosen. Gelu, in any spelling, appears nowhere but in one line of the
   list of functions.

A concatenation is a list of such expressions, so a product that reads one simply has several inputs.

**Fusion** is then a separate pass over tables, which knows no operator. It matters because the prover pays for every
element of every tensor. On the 282 test models that there were at the time it took 1,319 ops to 836, and a three-layer
network with Gelu spelled out from 13 to 3.

**A float function of an unquantized product** (`Gemm`, `Gelu`, `QuantizeLinear`) is still a step function of the
accumulator, but not a monotone one, so bisection for thresholds is wrong. Trying every accumulator means some 10^7
evaluations for each channel of a wide layer. We bisect with interval arithmetic instead, each function declaring where it
turns. That took 0.6 ms a channel for a scaled Relu and 1.9 ms for Gelu (1,000 inputs, one busy core), and a test holds
it to trying every accumulator, for every function. Sine and cosine have no list of turns, and are refused there unless
the range is small.

**A float bias** has no one meaning. ONNX adds it in floats; ONNX Runtime first rounds it to the accumulator's units if
it can then fuse the product. We round in the same case, and matched it in every bit on the test models that have one.

**Dead units.** Weight decay leaves channels with weights like 1e-20. Their scale is so small that the quantizer fills
their int32 bias to the brim, and the first version would have refused such a model as able to overflow. A channel that
no int32 accumulator can move from its zero point now becomes a constant.

**The same tables everywhere.** Package `math` has assembly for `Exp` on some processors, and the compiler fuses
`a*b + c` on others. A last bit would rarely move a table's entry, but then two honest parties would get two commitments.
So the functions are our own series, within 1e-14 of `math`'s. One test pins their bits, and another compiles for arm64
and looks for fused instructions.

**What we checked.** An interpreter in NumPy, which shares no method with the Go code, agreed with it in every bit on
294 models. `docs/reference/models.md` lists where ONNX Runtime doesn't. We had guessed that it always agrees on QOperator files;
`QLinearMul` and `QLinearSigmoid` each differed in one model. Fuzzing (2.4M files with changed bytes, 67,000 with changed
graphs) found nothing. A test that cuts a file at every length found that one cut off between its two operator sets was
accepted.

**Not done.** A float output straight from a product is refused: the card has one byte for an output's value.
Preprocessing of an input was refused at first too: see [tabular-models.md](tabular-models.md).

## A bias that fills an int32

With a scale for each channel, `quantize_static` gives a trained ResNet-50's decayed channels biases within 215,000 of −2^31, so their sums could overflow, and the file was refused. We had dropped only the biases that round to 0.
Clamping the others would change codes. Now a layer that could overflow sums with no bias, and each channel's steps are moved by it. Other layers are imported as before, so no commitment changed.
On 12 pictures, the QDQ and QOperator files both gave ONNX Runtime's outputs in every bit.
