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
# The third is a transformer in norm-scaled rows, whose claims have 1 to 20 tokens, and so two classes of length.
body, shapes = {
    "normalized": (
        "h = MatMul(claim, a) n = LayerNormalization(h, g) r = Relu(n) k = MatMul(r, b) m = LayerNormalization(k, g) score = MatMul(m, c)",
        {"a": (8, 32), "g": (32,), "b": (32, 32), "c": (32, 1)}),
    "convolutional": (
        "square = Constant<value_ints = [-1, 1, 96, 96]>() h = MatMul(claim, a) x = Reshape(h, square) "
        "y = Conv(x, b) r = Relu(y) z = Conv(r, c) s = Relu(z) u = Conv(s, c) v = Relu(u) "
        "p = GlobalAveragePool(v) f = Flatten(p) score = MatMul(f, d)",
        {"a": (8, 96 * 96), "b": (16, 1, 3, 3), "c": (16, 16, 3, 3), "d": (16, 1)}),
    "notes": (
        "e = Gather(words, claim) x = LayerNormalization(e, g) q = MatMul(x, a) j = MatMul(x, b) k = Transpose<perm = [0, 2, 1]>(j) v = MatMul(x, c) "
        "s = MatMul(q, k) w = Softmax(s) t = MatMul(w, v) o = MatMul(t, d) r = Add(o, x) n = LayerNormalization(r, g) "
        "u = MatMul(n, up) f = Gelu(u) z = MatMul(f, down) y = Add(z, n) h = LayerNormalization(y, g) "
        "one = Constant<value_ints = [1]>() p = ReduceMean<keepdims = 0>(h, one) score = MatMul(p, out)",
        {"words": (50, 8), "g": (8,), "a": (8, 8), "b": (8, 8), "c": (8, 8), "d": (8, 8), "up": (8, 16), "down": (16, 8), "out": (8, 1)}),
}[kind]
port = "int64[N, L]" if kind == "notes" else "float[N, 8]"
model = onnx.parser.parse_model(f'<ir_version: 10, opset_import: ["": 21]> g ({port} claim) => (float[N, 1] score) {{ {body} }}')
weights = np.random.default_rng(int(seed))
for name, shape in shapes.items():
    model.graph.initializer.append(onnx.numpy_helper.from_array(weights.normal(0, 0.3, shape).astype(np.float32), name))
onnx.save(model, path + ".float")
random = np.random.default_rng(0)
if kind == "notes":
    samples, options = [random.integers(0, 50, (1, 7, 16, 17, 20)[i % 5]) for i in range(64)], {"bits": "auto", "max_length": 20}
else:
    samples, options = random.normal(size=(64, 8)).astype(np.float32), {"bits": 8}
sliceproof.prepare(path + ".float", {"claim": samples}, path, tolerance=float("inf"), quiet=True, **options)
with open(claims, "w") as out:
    for i, row in enumerate(samples[: int(count)]):
        tensor = {"name": "claim", "datatype": "INT64" if kind == "notes" else "FP32", "shape": [1, len(row)], "data": row.tolist()}
        print(json.dumps({"id": str(i), "inputs": [tensor]}), file=out)
