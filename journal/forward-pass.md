# The forward pass

**The problem.** Each request goes through the model twice: once for the boundaries, and once more in the slices, whose
provers need the accumulators. At plain Go's 0.85 ns a multiply-add, that is 0.1 core-seconds for 60M parameters, as much
as the whole proof was expected to cost.

**The kernel.** Weights less their zero point need 9 bits, so they are int16, and the instruction is `VPMADDWD`. Codes
are packed two channels at a time for 32 requests, and a pair of weights is broadcast against them. Measured on one core
of an EPYC with AVX-512, 976 x 976, in ns a multiply-add, requantization included (`BenchmarkDense -cpu 1`):

| | 1 request | 16 | 256 | 8,192 |
|---|---|---|---|---|
| Plain Go | 0.94 | 1.7 | 0.85 | 0.84 |
| AVX-512, 8 channels x 32 requests in 16 registers | 0.16 | 0.083 | 0.042 | 0.043 |
| AVX2, 4 x 16 in 8 registers | 0.16 | 0.083 | 0.042 | 0.045 |
| **AVX-512, 4 x 32, with bounds checks** | 0.07 | 0.022 | **0.0097** | 0.011 |
| **AVX2, 4 x 16, with bounds checks** | 0.07 | 0.037 | 0.019 to 0.023 | 0.022 to 0.032 |

With every core of the machine busy, the last two rows took up to twice as long.

**The wrong guess** was that more accumulators and unchecked pointers would be faster. The disassembly showed why not.
Go 1.26 carries a loop's vector variables in 15 registers only. And it schedules last any value that only the next
iteration uses, which is every accumulator's sum: all the products were computed first, and spilled. A bounds check ends
a basic block, so indexing each channel's weights as a slice of its own keeps each sum beside its product. The safer code
is 4.4 times faster. This leans on the compiler's habits, so read the benchmark again after upgrading Go.

**On a Zen 3** the pass was a tenth of a batch, and the disassembly showed what the bounds checks had cost: 55 instructions for 16 that did the work, with the
counter in memory. The loop's own test, put in its middle, ends a basic block just as well. Then, each against the last, with both on one Zen 5 core at once:

| Change | Time with AVX2 | With AVX-512 |
|---|---|---|
| Pointers, and the test in the middle: 33 instructions | no gain, within the noise of separate runs | the same |
| And 96 pairs of codes at a time kept in the first-level cache, for 32 channels | 0.85 | 0.85 to 0.99 |
| 2 channels x 32 requests, so that a broadcast serves four products | 0.88 | not changed |

So it had been waiting for the second-level cache. On the Zen 3, with all threads busy, the first two together took 0.043 ns to 0.040; the third was not timed there.
An odd last channel is now paired with zeros, so weights are no longer copied. Sending the accumulators to the slices would save the second pass, about 5% of
a batch there, for three times the traffic (estimates; not built).

**Few requests.** Below seven, a tile is mostly padding, and each request takes plain inner products. Two changes
together took one request from 0.16 to 0.07: unrolling that loop to 64 weights, and summing its lanes in registers.

**The whole 61.8M model** ran in 0.87 ms a request on one core, in a batch of 1,024 on a busy machine. Seven tenths of
that is the tile kernel; packing, requantizing and copying the weights of layers with an odd number of inputs are 7 to
8% each. One request alone takes 15 ms. Generating the model takes 1.1 s, importing it 0.4 s, and its digest 0.3 s.

**Steps.** A slice's prover lists every channel's thresholds for every batch. Each is estimated in float64, and then
corrected against the float32 formula, so that the result doesn't depend on the estimate: 7 µs for a channel of 976
weights and 256 steps, or 0.4 core-seconds a batch for the whole model. Keeping them instead would take about 190 MB.

**Cutting** is two dynamic programs over a cost in integers. The first finds the least possible cost of the dearest
slice, which a batch waits for. That leaves the other slices free to be lopsided, so the second takes, among such cuts,
the least sum of squares. The costs' weights are estimates, made before there was a prover to measure.
