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
| The hash of that program | Built first. It needs no second pass over the weights. But every model in floats has large tables, so its migrated card would have named another graph than its old card. A frozen test forbids that, since the equal digests show that a migration kept the model |
| **The hash of the program with all its constants, as before** | Chosen. It is computed one constant at a time. The manifest has the hash of the program that is stored, so the commitment still leads to each shard |

The stores did not change. They already kept a file in pieces of 4 MiB, so recovery, `fsck`, backups, retiring and encryption see nothing new. A gateway now stores four pieces at once.

## Reading ONNX

Protobuf parses a whole message, of at most 2 GiB. So a small walker follows three fields, from the model to an initializer's raw data, and leaves large data in the file. The strict parser then sees the rest, which is the outline.
The same walker puts data back in. External data therefore becomes one long message, which is never in memory, and the upload, the sealer's call and the stored files kept their formats.

An import's limits stayed those of the file, so every machine takes the same files. A sealer's own memory is a second bound, which leaves out what is on the disk. Forests are still loaded whole.

## What went wrong

- The first 1.1B model was refused, since one task was predicted to need 3,439 MiB. The prediction charged 32 bytes for each entry of an embedding, though a prover adds its lines up into one. It is now 1,440 MiB. The frozen prices, which choose the classes, keep the error.
- `model publish` then peaked at 4,793 MiB on three cores, and would have taken more on more cores. Each key in the making took about 1 GiB, and the collector let the held weights count twice. A command with a large model now has a default limit of 4 GiB, and its jobs get half.
