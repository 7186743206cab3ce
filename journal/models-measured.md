# Families of models, measured

## Beside other systems

The aim is twice the speed of the best peer. These runs are of 0.2.0. Each system had the same four cores of a Zen 5 in turn, while other work of low priority shared them, and the machine's load was about 200.
Our time is for the forward pass, two slices, the ends, a stack, the seal and its check. It is the median of three batches, with a process's first batch in brackets. No time includes making keys, and every proof verified.

| Model | System | Requests | Seconds | Core-seconds | Proof | Verifying |
|---|---|---|---|---|---|---|
| A perceptron, 64-256-128-10 | EZKL 23.0.5 | 1 | 5.2, 5.7, 6.4 | 14.2 to 16.3 | 3 KB | 30 ms |
| | | 16 | 45 | 124 | 5.6 KB | 146 ms |
| | Ours, in float32 | 1 | 0.32 (0.59) | 0.78 | 156 KB | 6 ms |
| | | 16 | 0.40 (0.52) | 0.99 | 161 KB | 6 ms |
| | Ours, at 16 bits | 1 | 0.23 (0.32) | 0.57 | 152 KB | 8 ms |
| | | 16 | 0.29 (0.44) | 0.65 | 155 KB | 7 ms |
| | | 4,096 | 0.54 (0.68) | 1.4 | 161 KB | 6 ms |
| VGG-11, 32 × 32 | zkCNN (bdc3309), which uses one core | 1 | 35 | about 35 | 311 KB | 23 ms, and 9.4 s for the wiring |
| | Ours, at 8 bits | 1 | 0.41 (0.64) | 1.1 | 155 KB | 7 ms |
| | | 16 | 0.66 (0.91) | 1.6 | 158 KB | 7 ms |
| Two blocks of GPT-2, 64 tokens | zkTransformer (55344d7) | 1 | 32 | not measured | 781 KB | 0.9 s |
| | Ours, at 16 bits | 1 | 1.1 (1.2) | 2.5 | 259 KB | 17 ms |
| | | 16 | 2.5 (3.6) | 6.6 | 259 KB | 18 ms |

Our size is that of one request's whole receipt, with the card and the output, which is 98 KB for the transformer. A batch's receipts share one seal. EZKL's proof is 50 times smaller than ours.

| System | What it proves | Security | How it was run |
|---|---|---|---|
| Ours | The output of a committed model on a committed input, in zero knowledge | 100 proven bits, from hashes, with no setup | |
| EZKL | A fixed-point copy of the model, here with 13 bits of fraction and a public input | Halo 2 with KZG on BN254, usually put at about 100 bits; a trusted setup | The same ONNX file as ours, calibrated for resources. Its time includes the witness, and reading a key of 0.3 or 2.2 GB |
| zkCNN | Its own quantization. It is interactive, and its README says that it is not fully zero-knowledge | Hyrax on BLS12-381, about 120 bits; no setup | Its own weights, and ours random in the same shape. One run, by its own timers, without the forward pass. It took 6.5 GiB, so no batch was tried |
| zkTransformer | Its own fixed-point model, with 10 bits of fraction. We found no blinding in the code | KZH on BN254; a trusted setup | Random weights on both sides. One run, counted by its own script, without the forward pass or the weights' commitment. We cut it from twelve blocks to two, which took 7.4 GiB, and took out its GPU dependencies. Its program takes no batch |

**The fastest published peer was not run, so the aim is not shown against it.**

| Not run | Why |
|---|---|
| Jolt Atlas (637cad53) | Its licence allows evaluation, but makes any use the acceptance of a contract that binds the user's company and indemnifies the authors. It also pins a newer Rust than we had, and 35 crates from git repositories that are in no registry. We did not try to build it |
| DeepProve | A like licence, and nine dependencies that are in no registry. We did not try to build it |
| JSTprove 2.12.1 | It installs, but its licence grants no right to run it |
| zkGPT | It asks for 200 GB of memory |

**Jolt Atlas's own figures** are from its README, on 32 Graviton3 cores. Ours are three runs of 0.3.0's `BenchmarkTokens -tokens 16/2/1` on four busy cores of Zen 5, with real weights, the forward pass and the seal. The machines and the statements differ, so **these give no ratio**.

| One request of 16 tokens | Jolt Atlas, as published | Ours |
|---|---|---|
| GPT-2 | 1.16 s, which is at most 37 core-seconds | 2.0 to 2.2 s, and 3.5 to 4.4 core-seconds, for the last token's logits only |
| An encoder of 33M | 0.83 s for BGE-small, which is at most 27 core-seconds | 1.2 to 1.3 s for E5-small, and 2.0 to 2.3 core-seconds |
| What is proved | Its fixed-point copy of the model, with a target of 128 bits | The prepared file, with 100 proven bits |
| What is hidden | Nothing. The verifier needs the model, the input and the output | The weights and the input |

## The rest of this page

These figures were taken for release 0.1.0, when each batch had a seal of its own. [Stacks](stacks.md) and [cheaper rows](rows-again.md) came later, and the tables have not been made again.
[models.md](../docs/reference/models.md) says what is accepted and computed today.

## Costs

These are core-seconds of processor time for each result, with the forward pass and the recursion. The seal is apart: it adds 0.6 to 1.1 to each
batch. Each figure is one batch, on four AMD EPYC cores with AVX-512, by a prover that had already proved one. Two other provers shared the virtual machine.
A slightly earlier version took up to a fifth less on an idle machine, and 1.2 to 1.8 times that for one request on a Xeon whose cores were all busy.
Only the forest is trained; the networks' weights are random. The three transformers were measured before `prepare` [watched for saturation](../docs/reference/models.md#saturation), which adds 10 to 25% to the estimates for small ones.

| Model | One request | In a full batch | Its size and slices | Other systems, for one request on a CPU |
|---|---|---|---|---|
| XGBoost, 500 trees of depth 6 | 1.0 | 0.0007 | 16,384 in 2 | 23 (EZKL, on a smaller forest) |
| VGG-16, 32 × 32, int8 | 2.0 | 0.044 | 512 in 2 | 2.2 (zkPyTorch); 72 (zkCNN) |
| ResNet-50, 224 × 224, int8 | 6.2 | 1.9 | 16 in 4 | 200,000 (ZKTorch) |
| FT-Transformer, 3 × 192, 32 tokens | 2.3 | 0.065 | 512 in 4 | |
| BERT-base, 128 tokens | 12.5 | 4.7 | 16 in 17 | |
| GPT-2, 64 tokens, ending in `ArgMax` | 9.5 | 2.7 | 16 in 8 | 550 (DeepProve) |

**The last column is no like-for-like comparison.** Those figures are at other precisions and from other machines, and are as they were published.

`make bench-models` makes these models and measures them. For a file of your own:

```sh
go test ./internal/proof -run '^$' -bench Costs -benchtime 1x -model "$PWD/model.onnx"
```

`model inspect` estimates the cost of each size of batch. The twelve batches above took 0.82 to 1.23 times its estimate. On the busy Xeon, 48 batches of 24 other
models took 1.07 to 1.49 times. A recurrent network pays for each step, so it is dear alone: an LSTM of two layers and 100 steps took 29 for one request there, and 0.08 in a batch of 1,024.

## Several models on one cluster

`test/families.sh` publishes some models, and offers them all traffic at once. It verifies every receipt, and compares every output with a plain run.

```sh
make models && bin/sliceproof model generate --size large .cache/models/large.onnx
test/families.sh cluster reports .cache/models/{xgboost.onnx:100,large.onnx:100,resnet50.onnx:0.3,bert.onnx:0.2} -- --duration 3m
```

These two runs took three minutes each, on ten virtual machines of four cores: six provers, three with the stores and gateways, and one client.
There were 40 tenants, and bursts of twice the mean rate. Every request got a verified result, and none was answered busy. They too are from before the flag for saturation.

| | Four models: requests a second | p99 | Seven models: requests a second | p99 |
|---|---|---|---|---|
| XGBoost | 100 | 6.0 s | 200 | 7.8 s |
| The 60M model | 100 | 6.8 s | 200 | 12.0 s |
| ResNet-50 | 0.3 | 8.7 s | 0.5 | 10.1 s |
| BERT-base | 0.2 | 9.2 s | 0.3 | 12.1 s |
| VGG-16 | | | 10 | 8.5 s |
| FT-Transformer | | | 10 | 8.7 s |
| GPT-2 | | | 0.3 | 12.6 s |
| A prover's limit, and the most that one took | 8 GiB | 5.6 GiB | 10 GiB | 8.0 GiB |

GPT-2 also runs within 8 GiB, but all seven together don't. Every prover keeps every model that is in use, in [a quarter of its memory](../docs/guides/operations.md#memory),
and a model that doesn't fit beside the others is answered busy until its turn comes. GPT-2, BERT-base and the 60M model each count for 0.5 to 0.6 GiB. To publish a file of over 400 MiB, or 250 in floats, [give the sealers more heap](../docs/guides/operations.md#memory).

## Files that have been tried

These counts are of release 0.1.0, whose `prepare` always quantized. The files were gathered after it was written. Some refusals and crashes that they showed were mended before these counts were taken.
The counts are from before the report measured single columns and small rows, which may show more misses.

| Files | Taken as they are | Accurate after `prepare` | `prepare` reports a miss | Refused |
|---|---|---|---|---|
| 159 from public repositories, with random samples | 9 | 135 | 2 | 13 |
| 117 files of networks, from PyTorch's two exporters and tf2onnx | | 112 | 4 | 1 |
| 51 from scikit-learn, XGBoost and LightGBM | 12 | 26 | 5 | 8 |

About three fifths of the public files are the small test models of two other projects. [Another page](prepare.md#files-that-it-had-not-seen) lists each refusal and miss.

## Forests

These are core-seconds a result, for all of a batch's proofs in two slices, on a busy Xeon with AVX-512. They include the seal, which takes 1.1 for each batch.
The models were trained on 20,000 made-up rows of 32 continuous features; the boosted ones had missing values.

| | One request | In a batch of 16,384 |
|---|---|---|
| XGBoost, 500 trees of depth 6 | 2.4 | 0.0010 |
| LightGBM, 500 trees of 63 leaves | 2.6 | 0.0015 |
| CatBoost, 1,000 trees of depth 6 | 2.8 | 0.0014 |
| A random forest of 100 whole trees, 196,000 leaves | 3.6 | 0.0009 |
| An isolation forest of 100 trees | 2.4 | 0.0005 |

On five forests of 100 to 1,000 trees, with 5,000 requests each, every label was ONNX Runtime's, and every float was within 0.000004 of its, times the largest of that output if that was above 1.

## Against ONNX Runtime

ONNX Runtime gives a QDQ file different outputs according to what it fuses, so no arithmetic can always agree with it.
`make test` ran 435 models through sliceproof, `reference.py` and ONNX Runtime 1.32 (with
`session.qdqisint8allowed=1`), on 512 requests each. The first two agree in every bit. ONNX Runtime agreed in every bit
on 396 of the models, among them every QOperator convolutional network. So it does on VGG-16, ResNet-18, ResNet-50 and
MobileNetV2 from PyTorch, which `make check-large` runs. These are the rest:

| Case | Outputs that differed | Likely cause |
|---|---|---|
| QDQ, Gelu spelled out in nodes | 7 to 29%, by up to 2% of their range; none with its optimizer off | It fuses `Add` and `Mul` into integer kernels that round ties otherwise. A residual `Add` in a QDQ file is exposed to the same |
| QDQ, a final `Softmax` | 20 to 50%, by one step; none with its optimizer off | Its fused kernel seems to multiply by ⌊1 / scale⌋, which is 254 for a scale of fl(1/255) |
| A float `Tanh` or `LogSoftmax` after the last dequantization | About half, in the last bits | Its float32 functions are approximations |
| An average of an even number of values, if its output has its input's scale, as in QDQ files | 14 to 26% here, by up to 1.6% of their range; over half in two published networks | Many averages are exact ties, and its float32 sums break them by accident. With the scale changed by 1.4%, those two networks passed |
| A float `ReduceMean` after the last dequantization, as in SqueezeNet | In the last bit | It sums in float32 |
| `QLinearSoftmax`, whose tolerance is one step | A few in a million. With another output scale than 1/256, equal scores can tie exactly, and differ every time | It sums in float32 |
| `QLinearSigmoid` | 0.2% in one model, by one step | The same |
| `QLinearMul` | 10% in one model, by one step | Its kernel rounds in another order |
| An inner `Softmax`, a normalization, or a float bias that it is told not to round, in the random files of `make check-importer` | Over 5% in 27 files of 200,000, and 39% at most | A value that is within 0.0002 of a tie goes the other way. It may recur in many requests, or a last softmax spreads it over a row |
| Products that it doesn't fuse | Up to 0.05% in three models, by a step or two | It sums them in float32 |

Those roundings have moved a small transformer's outputs by up to 9% of their range, and others' by 2%.
With `session.disable_quant_qdq=1`, a code of a byte differs only where float32's last bits decide it, but a later layer or a `Floor` can spread that. The exact form never differs.
Without VNNI its 8-bit products also saturate, unless the weights have 7 bits.

`make test` also gives 4,000 random and mutated files to both, and compares the outputs of those that both take. `make check` gives them 200,000.
