# The kernels: field, hash and encoder

Proving is almost all field arithmetic, Poseidon2 and Reed-Solomon encoding. The system is Go
only, so the choice was between gnark-crypto's assembly and our own kernels in Go 1.26's
`simd/archsimd`. We wrote our own, for AVX-512 and AVX2, each with a plain twin.

## Results

These are of the first kernels, at width 16. [What changed for AVX2](#one-instruction-that-cost-115-ns) is at the end.

One core of a Zen 5 EPYC virtual machine, about 3 GHz, in nanoseconds, as **best / median** of
21 to 100 short runs while other jobs ran. The same binary varies by a factor of two from minute
to minute (we suspect a busy sibling hyperthread, which we cannot see), so differences under
20% between separately timed cells mean little. `go test -bench . ./internal/zk/...` repeats them.

| | AVX-512 | AVX2 | Plain Go | gnark-crypto 0.22 |
|---|---|---|---|---|
| `HashRows`, a permutation (†) | 66 / 87 | 105 / 149 | 920 / 1,263 | 54 / 62 (‡) |
| `HashRows` from 128 MiB, at a busier moment | 61 / 122 | 137 / 201 | 877 / 1,239 | |
| `CompressPairs` | 67 / 110 | 111 / 169 | 838 / 1,162 | |
| `Trace` | 121 / 193 | 195 / 371 | 3,740 / 5,115 | |
| One `Compress` | 496 / 585 | as plain | 859 / 1,283 | 587 / 635 (‡) |
| `Encode`, 2^16 to 2^17, a symbol (†) | 1.16 / 1.63 | 2.4 / 3.7 | 23 / 37 | 0.98 / 1.40 |
| `Mul`, an element of 512 | 1.11 / 1.66 | 2.8 / 4.1 | 13 / 18 | 5.1 / 8.5 |
| `Scale` | 0.78 / 1.10 | 1.7 / 2.5 | 12 / 16 | 3.7 / 6.0 |
| `Dot` | 0.85 / 1.02 | 3.1 / 4.8 | 15 / 18 | 4.0 / 6.8 |
| `Fold`, an output | 1.14 / 1.68 | 2.3 / 3.4 | 20 / 24 | |
| `DotBase` | 0.25 / 0.32 | 0.9 / 1.5 | 7.7 / 10 | 0.50 / 0.60 |
| `Combine`, a cell | 0.25 / 0.30 | 0.49 / 0.73 | 9.1 / 12 | 0.53 / 0.78 |

(†) The vector and gnark-crypto columns were timed in alternation.
(‡) Another instance: 6 full and 21 partial rounds, 117 S-boxes to our 148. Scaled by that ratio
(an estimate), its rows would take 68 / 78.

Our extension arithmetic is 2 to 6 times as fast as gnark-crypto's; ours is stored limb by limb,
and needs no transposing. Its FFT is about 15% faster than ours, and its Poseidon2 about as fast
for the same work. It stays as the tests' oracle. We hoped for 60 ns a hash and 0.7 ns a product,
and reach the first only on a quiet core and the second never. Nothing was timed on Intel, where
64-bit vector multiplication is known to be slower.

## Poseidon2 in floating point

Go exposes no 512-bit widening multiplication, and in 32-bit lanes every addition needs two more
instructions to stay reduced. Doubles have 22 spare bits, so the linear layers need no
reduction, and because P - 1 = 127·2^24 has only seven significant bits, an exact modular product
takes four instructions. `poseidon2/floats_avx512.go` has the argument. By our count (not built for AVX-512), an
integer version ties in the full rounds, at about 710 instructions for 16 rows against 730, and
leans on the multiplication that is slow on Intel.

The internal diagonal has six pairs of entries d and -d. Only a pair's sum reaches the S-box, and
it obeys a second-order recurrence, so each pair costs one multiply-add a round.

| Tried (best time for the rounds of one permutation) | ns |
|---|---|
| A whole full round in registers, as on a machine with 32 of them | 96 |
| Four S-boxes at a time, then a pass to finish the linear layer | 53 |
| The same, with that last addition left to the next reader (kept) | 49 |
| Partial round as written in the paper: S-box, then linear layer | 42 |
| Cut as linear layer, then the next S-box (kept) | 33 |

Quotients by explicit rounding, and loads in place of register copies, changed the S-boxes' time
by -10% to +20%, within the noise or worse. Batches of 64 rows were no faster than 32.

Taking 32 rows through all the columns spent 17% of the time loading, since every access was to a
new page. `HashRows` now takes 1,024 rows through eight columns at a time, which cut that to 6%.

## What the compiler taught us

- **It allocates 15 vector registers, not 31**, and spills to unaligned slots. We assumed otherwise,
  and the first full round had 170 stack moves.
- **Count every instruction.** We expected four vector operations a cycle and estimated 30 ns a
  hash. Microbenchmarks gave about three, at most, and copies and loads are not free.
- An inlined call leaves a NOP unless its source line has an instruction of its own: 48 of them in
  the first extension product. Flattening the helpers and removing spills took `Mul` from a median of
  2.2 to 1.6 ns.
- Arrays never live in registers. Moving the plain kernels from `Ext` to a struct of four fields
  took `Mul` from 34 to 13 ns. Scalar `Ext` methods still pay for the array: 13 ns an addition, 20 a product.

## Left undone

In a profile of a whole proof (17 layers, 1,024 rows), hashing rows is 37% of the time. `Fold` and
`Split` are 11%, mostly waiting for memory: `Fold` takes 1.3 ns an element in cache and 8 to 12 from
memory under load. Go has no prefetch instruction; touching the data ahead saved about 2% of a
proof, near the noise, and was dropped. Operands that are not aligned to a cache line cost up to
10%, and `Split` 45%. There are no kernels for arm64.

## How we know they are right

Every kernel is fuzzed on each instruction set against a scalar definition, with operands of 0,
P - 1 and other extremes, and with the destination aliased to each operand. The scalars are checked
against `math/big` and gnark-crypto, the encoder against Horner's rule and gnark-crypto's FFT, and
the permutation against Plonky3's test vectors. Two tests plant values at the bounds of the floats and of the
lazily reduced words, which no input would reach. The first kernels' tests also passed under QEMU as Haswell (AVX2 only), Ivy Bridge,
Nehalem and arm64, which shows that no kernel leaks an instruction into a machine without it.

## AVX2 matters too

The first idle machine that we measured on had no AVX-512. In its profile the conversions and the making of lookups' leaves, which had been left
to their plain twins as too small to matter, were 13% of a batch. With vector versions, a batch of 4,096 rows through 9 slices fell from
40.3 and 39.6 core-seconds to 36.8 and 33.4 (side by side on one machine, `GODEBUG=cpu.avx512f=off`). With AVX-512 it takes 21 to 23.

## One instruction that cost 115 ns

**The problem.** A Zen 3 took three times as long over a batch as our Zen 5 did with the same AVX2 kernels. We put it down to age, and then
to its smaller scheduler, and set out to time six ways of computing a full round there (`poseidon2: time six ways to compute a full round with AVX2`).
Five came out alike. The sixth, on integers, took 17 ns where the Zen 5 took 3.

Its loop had one instruction that the others lacked. Go compiles `x.ShiftAllRight(32)` to a `MOVQ` of the count, in the legacy SSE encoding, and then the shift. A Zen 3
that meets such an instruction while the upper halves of its registers are in use stalls, by this measurement for about 115 ns. A Zen 5 doesn't. The same shift was in
the field's every AVX2 product. Without it, and with the lean tables that landed in the same minutes, a batch of 4,096 on that machine fell from about 600 core-seconds to 226.

Go also uses legacy instructions for scalar floats, and to copy or clear 16 bytes. So `test/vector` disassembles the prover, follows every path, and fails if one can run between a wide
instruction and `VZEROUPPER`. On its first run it found that the new width 24 had brought in 18 more for every 32 rows, by `for j, at := range` over pairs of integers. It also found two
in the forward pass's rounding, and a sum that the compiler had put off until after the clearing. It needs GNU objdump, and is skipped without.

## AVX2, timed on a processor that needs it

A Zen 3 virtual machine with all 32 threads busy, in ns for one S-box of four rows with its share of the linear layer, as the range of three runs:

| A full round | ns |
|---|---|
| Floats, one S-box after another | 4.2 to 4.4 |
| Floats, two interleaved | 4.0 to 4.1 |
| Floats, four interleaved | 4.0 to 4.2 |
| Floats, S-boxes and linear layer in separate passes | 3.9 to 4.1 |
| Floats, squares and cubes in separate passes | 4.0 to 4.3 |
| **Integers: signed Montgomery products, eight lanes** | **3.7 to 3.8** |

We had guessed that long chains of dependent instructions were the limit. They are not: with two threads to a core, the time follows the number of instructions, at
about 0.17 ns each. Floats need fewer operations, 28.5 for eight lanes against 37, but Go's multiply-add overwrites an operand, and there are twice as many loads: 47 instructions against 42.
A mix of the two would keep no more pipes busy, since each uses all four, and was not built. Nor were linear layers in 64-bit lanes, or done twice, once modulo 2^32 and once roughly: we counted 37 operations and 43 instructions.

So AVX2 now has integers throughout (`poseidon2/partial_avx2.go` has the bounds), and needs no conversions. The last trick is used there, for the sum of the state.
`HashRows` also reads a tile's lines ahead in one burst; waiting for them had been 7 to 9 core-seconds of a batch. Three runs of each, in turn:

| | Floats | Integers, reading ahead |
|---|---|---|
| A permutation in cache, width 16, ns | 234 to 253 | 197 to 211 |
| Width 24 | 331 to 374 | 282 to 313 |
| `HashRows` in a batch of 4,096, core-seconds | 53.6 to 59.6 | 41.5 to 45.7 |
| The whole batch | 164 to 186 | 147 to 169 |

On the Zen 5 forced to AVX2 the integers gain only about 6%. AVX-512 keeps the floats, since Go has no widening product at that width. Both widths share each kernel:
the wide diagonal is the narrow one's six pairs, three more, and two more entries without a partner.

**The encoder** was not bound by memory, as we had guessed, but by its 29 instructions a butterfly (our count). It now does two layers a pass with Shoup's products, as with AVX-512, and
its last three without `VPERMD`: 5.8 ns a symbol became 3.9 there.

## The encoder, in 16-bit halves

On Intel the encoder was hardly faster with AVX-512 than with AVX2, since Shoup's product needs the 64-bit multiplication that is slow there. But P is 32512·2^16 + 1, and 32512 is a signed
16-bit number. So a step of Montgomery's reduction by 2^16 is one `VPMADDWD`, which Go exposes at both widths, and a product by a twiddle is three of them (`rs/twiddles.go` has the bounds).
The twiddles' table is three times as large. Nanoseconds a symbol, on an Ice Lake Xeon, side by side:

| Message | AVX-512, before | After | AVX2, before | After |
|---|---|---|---|---|
| 2^13 | 2.37 | 1.32 | 2.61 | 2.26 |
| 2^16 | 2.82 | 1.63 | 3.17 | 2.80 |
| 2^18 | 3.31 | 2.02 | 3.68 | 3.18 |

It was not timed on AMD. The same trick doesn't carry over to a product in the extension, whose sums of four overflow 32 bits unless a word is cut in three. We counted a sixth less time for that, and didn't build it.
[fractions.md](fractions.md) has the same day's work on the field's AVX2 kernels.
