"""Prepares a model that passes protobuf's limit of 2 GiB: TinyLlama's shape, with random weights and two scores.

make check-large runs this. It takes 26 GiB of memory, and 9 GB in TMPDIR. Given a folder, it leaves the files there for test/large."""

import sys
import tempfile
from pathlib import Path

import numpy as np
import torch
import transformers

import sliceproof
from sliceproof._prepare.writer import session

torch.manual_seed(0)
random = np.random.default_rng(0)
shape = {"vocab_size": 32000, "hidden_size": 2048, "intermediate_size": 5632, "num_hidden_layers": 24, "num_attention_heads": 32, "num_key_value_heads": 4}
samples = {"input_ids": [random.integers(1, 32000, n) for n in (3, 5, 8, 12, 16, 16)]}
with tempfile.TemporaryDirectory() as folder:
    out = Path(sys.argv[1] if sys.argv[1:] else folder, "llama.onnx")
    module = transformers.LlamaForSequenceClassification(transformers.LlamaConfig(**shape, pad_token_id=0, use_cache=False))
    sliceproof.prepare(module, samples, out, bits="auto", max_length=16, tolerance=0.05)  # Random weights say nothing of accuracy.
    del module
    assert out.stat().st_size < 2**27 and out.with_name("llama.onnx.data").stat().st_size > 2**31
    request = {"input_ids": samples["input_ids"][1][None]}
    np.testing.assert_array_equal(session(out).run(None, request)[0], sliceproof.run(out, request)["logits"])
