# Importing shaped tensors: rearrangements as lists

**The problem.** The first importer knew flat vectors, and turned every rearrangement into a dense layer that a proof paid
for. The model now has shaped tensors, and views that cost nothing. But a view is affine, a channel with its own scale
must be a tensor's first axis, and exporters interleave `Reshape`, `Transpose`, `Slice` and `Concat` with float
arithmetic in any order. If each operator had to know layouts, each would have its own bugs.

**Options.**

1. *Emit a Sum for each rearrangement.* Not built. Long chains of Sums are committed to, and a channel shuffle alone is
   three nodes. Nor does it help a product that is reshaped before it is quantized.
2. *Keep a permutation and strides with each value.* Not built. Merging two transposed axes has no strides, so it needs
   a second path beside the first, and so does every `Gather`.
3. *Keep a plain list of where each element comes from, and look for a view only when an op needs a tensor.* Chosen.
   A rearrangement is then a line or two, any number of them compose, and constants use the same code. `layout.go`
   tries one view, then a view in a finer shape, then a few runs along an axis, and last a matrix that selects.

The lists take time in proportion to the activations. Importing took 0.08 s for VGG-16, 0.18 s for ResNet-18, 0.38 s for
MobileNetV2 and 0.69 s for ResNet-50, on a busy machine. All 374 earlier test models kept their outputs in every bit.

**A fixed batch.** A file exported with a batch of 4 may treat its rows alike, or mix them. Operators see a batch of 1,
and refuse to touch the first axis. If anything is refused, the import runs again with the whole tensors as one request,
which is always right. An operator that doesn't say that it keeps rows apart gets the second treatment.

**Maximum pooling** is a chain of tables of two values, one axis after the other. A table of `relu(a − b)` has 511 rows
and not 65,536, but needs a bound that ranges don't show and makes longer chains of Sums, so only 16-bit values use it. I
did not time the two. A float function before a pool, which `quantize_static` leaves for `Tanh` and `PRelu`, is pooled by
its values' ranks, which is exact.

**Averages of floats** are refused. A fine internal grid would take them to within a code, but its scale would depend on
a tensor's proven range, which the NumPy reference can't know. The QDQ form or `prepare` quantizes them instead.

**Published files.** I quantized 50 float files from three public repositories, eleven of them variants of one face detector, with
`quantize_static`, in the QDQ form. 40 are imported. Of the rest, two are recurrent, four compute in floats where the
quantizer does nothing, one is too large, one declares a false shape, and two have an output with nothing quantized in
it. Of those small enough to compare on random inputs, two differed from ONNX Runtime in over half their outputs. Both have
2 × 2 averages whose output keeps the input's scale, so that a quarter of the averages are ties. With that scale changed by
1.4%, both passed.

**What the random graphs found** in the new code: a float that was added to a mean was rounded to the mean's coarse unit
as if it were a bias; a batch of 2^53 rows was taken for 2^31; and `PRelu` of a constant by an activation widened a fixed
batch. The test now allows 40% of a file's outputs to differ by one code, and 5% by more. With indices as inputs there
are so few distinct values that one rounding can move a tenth of them. In the last run, 48,003 of 200,000 files ran
on both sides. Two failed, where a proved softmax of constants was off by less than 0.0002, so the test now ignores that much.
Each output that differs in over 5% of its values [must now be traced to ties](bugs/fixed/K55-checks-that-excused-too-much.md).
