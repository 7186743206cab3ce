"""Writes a float model, has sliceproof.prepare quantize it, and writes claims for it.

Usage: KIND SEED MODEL.onnx CLAIMS.jsonl COUNT
"""
import json
import sys

import numpy as np
import onnx
import sliceproof

kind, seed, path, claims, count = sys.argv[1:]
# The first has ranges that rest on how its tensors relate. The second has small claims that are dear to prove.
body, shapes = {
    "normalized": (
        "h = MatMul(claim, a) n = LayerNormalization(h, g) r = Relu(n) k = MatMul(r, b) m = LayerNormalization(k, g) score = MatMul(m, c)",
        {"a": (8, 32), "g": (32,), "b": (32, 32), "c": (32, 1)}),
    "convolutional": (
        "square = Constant<value_ints = [-1, 1, 96, 96]>() h = MatMul(claim, a) x = Reshape(h, square) "
        "y = Conv(x, b) r = Relu(y) z = Conv(r, c) s = Relu(z) u = Conv(s, c) v = Relu(u) "
        "p = GlobalAveragePool(v) f = Flatten(p) score = MatMul(f, d)",
        {"a": (8, 96 * 96), "b": (16, 1, 3, 3), "c": (16, 16, 3, 3), "d": (16, 1)}),
}[kind]
model = onnx.parser.parse_model(f'<ir_version: 10, opset_import: ["": 21]> g (float[N, 8] claim) => (float[N, 1] score) {{ {body} }}')
weights = np.random.default_rng(int(seed))
for name, shape in shapes.items():
    model.graph.initializer.append(onnx.numpy_helper.from_array(weights.normal(0, 0.3, shape).astype(np.float32), name))
onnx.save(model, path + ".float")
samples = np.random.default_rng(0).normal(size=(64, 8)).astype(np.float32)
sliceproof.prepare(path + ".float", {"claim": samples}, path, bits=8, tolerance=float("inf"), quiet=True)
with open(claims, "w") as out:
    for i, row in enumerate(samples[: int(count)]):
        print(json.dumps({"id": str(i), "inputs": [{"name": "claim", "datatype": "FP32", "shape": [1, 8], "data": row.tolist()}]}), file=out)
