# Provers load the compiled model

## The problem

In 0.1.0 a cluster stored each version's ONNX file, and every prover imported it again. So the importer was part of the protocol, though nothing said so. Between 09d26a3 and 0e5af0d
a file from `quantize_static`, and 6 of 16 tree files, came out as other models. The upgraded provers could not load them: open requests failed, and new ones got busy, while `status` said ready.

## What is stored

| Option | 60M model | Verdict |
|---|---|---|
| Keep every old importer | nothing more to store | 12,000 lines frozen for each release, with their bugs. Not built |
| CBOR, by reflection | 87 MB for the tensors alone, and 2.2 s to encode | Its decoder's limit on arrays, which protects every other message, refuses a layer of weights. A `Func` is an interface, so ops would need code of their own anyway |
| **An encoding of our own** | **64.5 MB**, for an ONNX file of 62.3 | Chosen |

Each type has one function, `code`, which both writes and reads it, so the two can't drift apart. They replaced the `hash` methods, which had the same job of listing every field.
Numbers are shortest varints, and arrays are distances from their least value, in whole bytes. A reader refuses any other spelling.

Loading the 60M model, from the file in memory to a model that is checked against its card. Three runs of each in turn, on three cores of a busy AMD EPYC:

| | Time | Processor time | Peak memory |
|---|---|---|---|
| 0e5af0d: import, and digest | 559, 520, 493 ms | 1.14, 1.12, 1.08 s | 394 MiB |
| Hash, and decode | 289, 298, 273 ms | 0.34, 0.35, 0.33 s | 194 MiB |

A prover still takes 7 s to offer that version, since it warms up for 6.

The cost is that the stores hold a network twice, since the ONNX file is kept to be compiled again. Encoding it takes 0.8 s. A forest of 16 KB compiles to 2.4 KB.
Three small float32 models, of 6 to 29 KB, compile to 1.8 to 2.8 MB, and load in 5 to 10 ms where importing takes 110 to 200. So the time allowed for an upload goes by the piece, and not by the ONNX file.

## What the card's digest covers

The old digest left the ranges out. That was harmless while each node worked them out for itself, and the keys fixed the statements that rest on them. With a stored file it would not be:
a changed range would pass the check, and then make the referee blame honest provers. So **`graph` is now the SHA-256 of the file**. A node hashes the bytes before it decodes any, and never encodes them again,
so a later release can read an earlier encoding without being able to write it.

The ports are not in the file. They are in the card, which is parsed under limits already, and `--columns` changes them without changing the graph.
The first draft forgot that the gateway's check of an upload had covered the ports only through the digest. `Model.Matches` now compares both.

## Who makes the file, and who checks it

Ranges are trusted: the proof that a sum does not wrap around the field rests on them. The decoder can't check them, since a `BoundedSum`'s range rests on an argument in the importer.

| Option | |
|---|---|
| The publisher uploads it | The gateway would need no importer, and half the memory. But nobody would check that it is the ONNX file's, and a later migration would quietly make another model of that file. The upload would change too |
| **The gateway makes it** | Chosen. The publisher imports the file to compute the commitment, and the gateway imports it again. Only if both get the same bytes is it stored |

So the ranges in a cluster always come from our `Builder`, on two machines that agreed. That protects against mistakes. Against a dishonest operator nothing has changed:
a commitment means something only to whoever has computed it from the ONNX file, now with the release that the card's `importer` and `protocol` name.

The price is that a publisher needs the gateways' importer, and is told so. A version whose files are lost can be mended by publishing it again only while the importer gives the same model.

## Hostile bytes

Only a file whose hash is in the card reaches the decoder, but the decoder does not rely on that. Checking each list's length against the bytes that are left is not enough: nested lists can each claim
all of them. So all lists draw on one allowance, the file's length. The fuzzer requires that whatever decodes encodes to the same bytes, and found nothing in 2.7 million inputs.
