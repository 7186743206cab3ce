"""Prepares models that pass protobuf's limit of 2 GiB, and leaves them in a folder. make check-large runs this.

llama.onnx has TinyLlama's shape, with random weights and two scores. It takes about 20 GiB of memory. floats.onnx is a perceptron in floats."""

import sys
from pathlib import Path

import numpy as np
import onnx
from onnx import numpy_helper

import sliceproof
from sliceproof._prepare import large
from sliceproof._prepare.writer import session

random = np.random.default_rng(0)


def check(out: Path, request: dict[str, np.ndarray]) -> None:
    assert out.stat().st_size < 2**27 and out.with_name(out.name + ".data").stat().st_size > 2**31
    (proved,) = sliceproof.run(out, request).values()
    np.testing.assert_array_equal(session(out).run(None, request)[0], proved)


def llama(folder: Path) -> None:
    import torch
    import transformers

    torch.manual_seed(0)
    shape = {"vocab_size": 32000, "hidden_size": 2048, "intermediate_size": 5632, "num_hidden_layers": 24, "num_attention_heads": 32, "num_key_value_heads": 4}
    module = transformers.LlamaForSequenceClassification(transformers.LlamaConfig(**shape, pad_token_id=0, use_cache=False))
    samples = {"input_ids": [random.integers(1, 32000, n) for n in (3, 5, 8, 12, 16, 16)]}
    sliceproof.prepare(module, samples, out := folder / "llama.onnx", bits="auto", max_length=16, tolerance=0.05)
    del module
    check(out, {"input_ids": samples["input_ids"][1][None]})


def floats(folder: Path) -> None:
    width, layers = 4096, 34
    nodes = " ".join(f"s{i} = MatMul(h{i}, w{i}) h{i + 1} = Relu(s{i})" for i in range(layers))
    original = onnx.parser.parse_model(f'<ir_version: 10, opset_import: ["": 21]> g (float[N, {width}] h0) => (float[N, {width}] h{layers}) {{ {nodes} }}')
    weights = (numpy_helper.from_array(random.standard_normal((width, width), np.float32) * np.float32((2 / width) ** 0.5), f"w{i}") for i in range(layers))
    large.save(large.with_constants(original, weights), source := folder / "source.onnx")
    del original
    samples = {"h0": random.standard_normal((4, width), np.float32)}
    sliceproof.prepare(source, samples, out := folder / "floats.onnx")
    check(out, {"h0": samples["h0"][:1]})


for name in sys.argv[2:]:
    {"llama": llama, "floats": floats}[name](Path(sys.argv[1]))
