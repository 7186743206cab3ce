# Models larger than a node's memory

## The problem

Every role held a whole model. The commands read the ONNX file into memory, and refused more than 2 GiB. A sealer needed five times the file, so a default cluster took 409 MiB, or about 200M weights of 16 bits.
A prover fetched the whole compiled model, hashed it, and kept it decoded. `prepare` crashed in protobuf above 2 GiB. The proofs were no obstacle: a slice reads only its own weights.

The aim was a model of Llama's shape with 1.1B weights, on default heaps and provers of 4 GiB, by one path for all models.

## Where a prover keeps the weights

A slice needs a sixteenth of the weights or less, but the forward pass needs all of them.

| Option | Verdict |
|---|---|
| Place slices on provers, and pass the forward pass along them | Not built. Each prover would fetch only its share. But the forward pass, the recomputing of lost boundaries, the audit of a chunk and the placement would all become staged. A version would then need several provers at once, and a lost prover would stop it until another had fetched that share |
| Fetch a constant from the scheduler each time | Not built. It is 2.2 GB for each forward pass |
| Map a file | Not built. It would copy nothing. But the weights would be on the disk in the clear, which a master key is meant to prevent, and a failed disk would be a signal and not an error |
| **An encrypted file, read one constant at a time** | Chosen. Any one prover can do any task, so the planner did not change. Memory holds the first 512 MiB and the slices at work. The price is that **every prover fetches the whole model, and keeps it on its disk** |

The constants that stay in memory are the first, and not the most recent. A batch reads them all in one order, so a cache of the most recent would never hit. A weak pointer lets tasks that run together share what they read.

Compiling a slice's statements reads no weights. Planning 1.1B weights in six cuts would otherwise read them dozens of times.

## What is hashed

A constant of over 65,536 values is stored after the program, in shards of 524,288 values. The program has each shard's hash. A model with no such constant is stored as before, byte for byte, and is fetched in as many calls.

| The card's `graph` is | Verdict |
|---|---|
| The hash of that program | Built first (ecfe43f2, on `lost/pieces-graph-of-the-program`). It needs no second pass over the weights. But every model in floats has large tables, so its migrated card would have named another graph than its old card. A frozen test forbids that, since the equal digests show that a migration kept the model |
| **The hash of the program with all its constants, as before** | Chosen. It is computed one constant at a time. The manifest has the hash of the program that is stored, so the commitment still leads to each shard |

The stores did not change. They already kept a file in pieces of 4 MiB, so recovery, `fsck`, backups, retiring and encryption see nothing new. A gateway now stores four pieces at once.

## Reading ONNX

Protobuf parses a whole message, of at most 2 GiB. So a small walker follows three fields, from the model to an initializer's raw data, and leaves large data in the file. The strict parser then sees the rest, which is the outline.
The same walker puts data back in. External data therefore becomes one long message, which is never in memory, and the upload, the sealer's call and the stored files kept their formats.

An import's limits stayed those of the file, so every machine takes the same files. A sealer's own memory is a second bound, which leaves out what is on the disk. Forests are still loaded whole.

## Measured

These are single runs of `test/large` on three cores of a crowded Zen 5, with one store, two provers of 4 GiB, a deadline of 30 minutes and all other heaps at their defaults. The prover is killed while it proves a slice.
Both receipts verified, and equalled `model run`. The weights are random. The second model is `transformers`' Llama, through `prepare`.

| | `synth.Llama1B`, a class of 128 tokens | A prepared Llama, 16 tokens |
|---|---|---|
| Weights | 1.123B | 1.125B |
| Publishing, with its trial | about 5 minutes | about 5 minutes |
| A lone request; with a prover killed | 22 s; 26 s | 12 s; 14 s |
| Peak memory in MiB: `model publish` | 2,487 | 3,459 |
| The provers | 3,010 | 3,096 |
| The sealer | 1,381 | 1,541 |
| The scheduler, gateway and store | 697, 412 and 173 | 726, 430 and 164 |
| `model run` | 1,177 | 1,570 |

A second run of the first model, once batches could have a pipeline, took 18 s and 25 s, and no peak was higher by more than 5%.
A prover loaded such a version in 27 s, of which 6 were its warming. `prepare` took 284 core-seconds, and ONNX Runtime's run of its two files equalled `sliceproof.run` in every bit. **That test peaked at 26 GiB**, since `prepare` still holds several copies of the float weights.

Loading is no slower for small models. These are medians of seven loads from memory, in each of three runs in turn with the code before.

| | Before, ms | After, ms |
|---|---|---|
| The demo model, which has no shard | 0.34 to 0.68 | 0.33 to 0.41 |
| A logistic model in floats, of 3.9 MB | 10.7 to 11.7 | 9.7 to 10.7 |
| The 60M model, which now uses three cores | 221 to 234 | 79 to 88 |

Importing the 60M model takes 0.50 s, where it took 0.43, since it now hashes the shards.

## The 7B shape

No cluster has run it, for want of disk. Its 6.6B weights take 13 GB in the file, 26 GB in each store, 26 GB for a while in a sealer, and 13 GB in each prover and the publisher.
`BenchmarkDecoder` ran it in one process, once, with a sealer's default room for the import. Importing took 258 core-seconds, with the making of the random weights, and compiling one class of 64 slices took 191. One request of 128 tokens took 303, with cold keys, and its seal verified.
The process peaked at 3.7 GiB. The largest task is predicted to take 3,025 MiB, and a prover of 8 GiB has 5,120 for tasks.

## What is left

- A prover could fetch only its slices' shards with no change of format, now that a batch can have a [pipeline](pipeline.md). Its fallback, the chunks, would have to go first.
- Every shard passes through the scheduler, two calls at a time. A hundred provers of 1.1B weights would take 220 GB from it. Peers could serve shards, since each is checked.
- A sealer fetches the whole model for each dispute, and has five minutes for that.
- A perceptron of 2.3 GB in floats no longer crashes `prepare`, but is refused. Dense floats take about seven times their file, and an import may keep four times, as before.

## What went wrong

- The first 1.1B model was refused, since one task was predicted to need 3,439 MiB. The prediction charged 32 bytes for each entry of an embedding, though a prover adds its lines up into one. It is now 1,440 MiB. The frozen prices, which choose the classes, keep the error.
- `model publish` then peaked at 4,793 MiB on three cores, and would have taken more on more cores. Each key in the making took about 1 GiB, and the collector let the held weights count twice. A command with a large model now has a default limit of 4 GiB, and its jobs get half.
- Checking an exact form read every matrix along each axis that might be its channels. Comparing the first row first took `model run` of 1.1B weights from 55 core-seconds to about 41.
