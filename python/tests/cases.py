"""Float models that are hard to quantize, each with ordinary requests and odd ones. Most are named for the bug that they showed."""

import itertools
import warnings
from collections.abc import Callable
from typing import Any

import numpy as np
import onnx
from numpy.typing import NDArray
from onnx import parser
from sklearn.datasets import load_breast_cancer
from sklearn.neural_network import MLPClassifier

Array = NDArray[Any]
Rows = dict[str, Array]
Case = tuple[onnx.ModelProto, Callable[[int], Rows], Rows | None]  # a model, what draws so many ordinary rows, and the odd rows

random = np.random.default_rng(0)
f32 = np.float32
TIES = 0.25  # a tolerance for models of few distinct values, many of whose requests lie exactly on a jump
CASES: dict[str, Callable[[], Case]] = {}


def reseed(seed: int = 0) -> None:
    random.bit_generator.state = np.random.default_rng(seed).bit_generator.state


def normal(*shape: int) -> Array:
    return f32(random.normal(size=shape))


def model(text: str, opset: int = 21, **constants: Any) -> onnx.ModelProto:
    """A Python float among the constants is a float32."""
    made = parser.parse_model(f'<ir_version: 10, opset_import: ["": {opset}, "ai.onnx.ml": 4, "com.microsoft": 1]> test {text}')
    made.graph.initializer.extend(onnx.numpy_helper.from_array(np.asarray(f32(c) if type(c) is float else c), name) for name, c in constants.items())
    return made


def case(f: Callable[[], Case]) -> None:
    CASES[f.__name__] = f


@case
def A2() -> Case:
    text = "(uint8[N, 6] x) => (float[N, 1] y) { f = Cast<to = 1>(x) a = MatMul(f, v) c = Relu(a) d = MatMul(c, v) b = Mul(a, d) y = MatMul(b, w) }"
    return model(text, v=normal(6, 6), w=abs(normal(6, 1))), lambda n: {"x": random.integers(0, 2, (n, 6), np.uint8)}, {"x": np.uint8(random.choice([0, 255], (100, 6)))}


@case
def A6() -> Case:
    text = "(int64[N, 1] a, int64[N, 1] b) => (float[N, 1] y) { i = Add(a, b) y = Gather(table, i) }"
    return model(text, table=normal(10)), lambda n: {k: random.integers(0, 5, (n, 1)) for k in "ab"}, {k: random.integers(-9, 9, (100, 1)) for k in "ab"}


@case
def A50() -> Case:
    text = "(float[N, 4000] x) => (float[N, 1] y) { h = MatMul(x, v) a = Relu(h) s = MatMul(a, w) c = Greater(s, k) y = Cast<to = 1>(c) }"
    graph = model(text, v=np.ones((4000, 2), f32), w=np.ones((2, 1), f32), k=20.0)
    return graph, lambda n: {"x": normal(n, 4000)}, {"x": np.linspace([0.002] * 4000, 0.003, 100, dtype=f32)}


@case
def A153() -> Case:
    text = """(float[N, 2, 3] x, int64[N, 2, 1] hidden, float[N, 2, 1] used) => (float[N, 2, 3] y) {
        f = Cast<to = 1>(hidden) p = Mul(f, huge) z = Add(x, p) w = Softmax(z) y = Mul(w, used) }"""

    def draw(n: int) -> Rows:
        hidden = random.integers(0, 2, (n, 2, 1)) * [[1], [0]]
        return {"x": normal(n, 2, 3), "hidden": hidden, "used": f32(1 - hidden)}

    return model(text, huge=-1e4), draw, draw(100) | {"used": np.ones((100, 2, 1), f32)}


@case
def L70() -> Case:
    text = """(float[N, 3] x, bool[N, 3] hidden) => (float[N, 3] y) {
        f = Cast<to = 1>(hidden) p = Mul(f, large) q = Mul(f, huge) s = Add(x, p) z = Add(s, q) y = Softmax(z) }"""

    def draw(n: int) -> Rows:
        x, hidden = 10 * normal(n, 3), random.random((n, 3)) < [0.3, 0, 0]
        x[:4], hidden[:4] = normal(4, 3), True
        return {"x": x, "hidden": hidden}

    return model(text, large=-1e4, huge=-1e9), draw, {"x": 15 * normal(100, 3), "hidden": np.ones((100, 3), bool)}


def lost_reciprocals(nodes: str, zeros: float) -> Case:
    text = """(bool[N, 1, 2] flag, float[N, 1, 2] years) => (float[N, 1, 1] y) {
        f = Cast<to = 1>(flag) d = Add(years, tiny) b = ReduceMean(years, last) %s y = Add(s, b) }"""

    def draw(n: int, zeros: float = zeros) -> Rows:
        return {"flag": np.full((n, 1, 2), not zeros), "years": f32(random.integers(1, 8, (n, 1, 2)) * (random.random((n, 1, 2)) >= zeros))}

    return model(text % nodes, tiny=1e-6, last=[2]), draw, draw(100, 0)


@case
def L73_quotient() -> Case:
    return lost_reciprocals("m = Div(f, d) s = ReduceSum(m, last)", 0.6)


@case
def L73_product() -> Case:
    return lost_reciprocals("q = Reciprocal(d) t = Transpose<perm = [0, 2, 1]>(q) s = MatMul(f, t)", 0.12)


@case
def L75() -> Case:
    text = """(float[N, 3] x, int64[N, 3] a, uint8[N, 3] f) => (float[N, 3] y) {
        v = Cast<to = 1>(a) g = Cast<to = 1>(f) p = Mul(g, gain) cap = Sub(p, half) m = Min(v, cap) u = ReduceMean(m, last) n = Sub(m, u) y = Add(n, x) }"""

    def draw(n: int) -> Rows:
        return {"x": normal(n, 3), "a": np.zeros((n, 3), np.int64), "f": np.ones((n, 3), np.uint8)}

    return model(text, gain=2e4, half=1e4, last=[1]), draw, draw(100) | {"f": random.integers(1, 4, (100, 3), np.uint8)}


@case
def A161() -> Case:
    def draw(n: int) -> Rows:
        a, b = f32(random.uniform(1, 3, (2, n, 3)))
        a[:4, 0] = b[:4, 0] = 200
        return {"a": a, "b": b}

    return model("(float[N, 3] a, float[N, 3] b) => (float[N, 3] y) { p = Mul(a, b) m = ReduceMax(p, last) y = Sub(p, m) }", last=[1]), draw, None


@case
def L71() -> Case:
    text = """(int64[N, 6] ids, int64[N, 6] hidden, float[N, 1, 8] x) => (float[N, 1, 1] y) {
        e = Gather(table, ids) q = MatMul(e, w) s = Squeeze(q, last) f = Cast<to = 1>(hidden) p = Mul(f, huge) z = Add(s, p)
        a = Softmax(z) u = Unsqueeze(a, middle) v = MatMul(u, e) j = Add(v, x) y = MatMul(j, w) }"""

    def draw(n: int) -> Rows:
        hidden = np.int64(np.arange(6) >= random.integers(-6, 7, (n, 1)))
        return {"ids": random.integers(1, 20, (n, 6)) * (1 - hidden), "hidden": hidden, "x": normal(n, 1, 8)}

    return model(text, table=normal(20, 8), w=normal(8, 1) / 3, huge=-1e4, last=[2], middle=[1]), draw, None


@case
def L72() -> Case:
    ports = "".join(f"bool[N, 1] flag{i}, float[N, 1] age{i}, " for i in range(8))
    terms = "".join(f"f{i} = Cast<to = 1>(flag{i}) e{i} = Mul(age{i}, rate) d{i} = Exp(e{i}) m{i} = Mul(f{i}, d{i}) " for i in range(8))

    def draw(n: int) -> Rows:
        return {f"flag{i}": random.random((n, 1)) < 0.06 for i in range(8)} | {f"age{i}": np.exp(normal(n, 1)) for i in range(8)} | {"x": normal(n, 1)}

    return model(f"({ports}float[N, 1] x) => (float[N, 1] y) {{ {terms} y = Sum(x, m0, m1, m2, m3, m4, m5, m6, m7) }}", rate=-10.0), draw, None


@case
def L74() -> Case:
    text = "(float[N, 8] x) => (float[N, 1] p, float[N, 1] y) { h = MatMul(x, v) a = Relu(h) s = MatMul(a, w) z = Sub(s, six) p = Sigmoid(z) y = Relu(z) }"
    return model(text, v=normal(8, 16) / 3, w=normal(16, 1) / 4, six=6.0), lambda n: {"x": normal(n, 8)}, {"x": 20 * normal(100, 8)}


@case
def A52() -> Case:
    def draw(n: int) -> Rows:
        x = f32([random.lognormal(7, 0.7, n), random.integers(18, 90, n)]).T
        x[::100, 0] = random.uniform(5e6, 1e7, n // 100)
        return {"x": x}

    text = "(float[N, 2] x) => (int64[N] y) { s = Gemm(x, w, b) y = ArgMax<axis = 1, keepdims = 0>(s) }"
    return model(text, w=f32([[0.001, -0.001], [0.02, -0.02]]), b=f32([-2, 2])), draw, None


@case
def A97() -> Case:
    return model("(float[N, 12] x) => (float[N, 12] y) { y = Tanh(x) }"), lambda n: {"x": f32(random.beta(0.15, 0.5, (n, 12)))}, None


@case
def A132() -> Case:
    graph = model("(float[N, 1] a, float[N, 1] b) => (float[N, 1] y) { r = Div(a, b) y = Min(r, one) }", one=1.0)
    return graph, lambda n: {k: f32(random.lognormal(8, 1.3, (n, 1))) for k in "ab"}, {k: f32(random.uniform(1, 200, (100, 1))) for k in "ab"}


@case
def A135() -> Case:
    text = "(double[N, 2] x) => (double[N, 2] y) { l = Log(x) t = Gather<axis = 1>(l, swap) c = Greater(t, one) y = Cast<to = 11>(c) }"
    return model(text, swap=[1, 0], one=np.array(1.0)), lambda n: {"x": random.uniform(0, 100, (n, 2)) * (random.random((n, 2)) < 0.7)}, None


def perceptron(ports: str, first: str, weights: list[Array], biases: list[Array], **constants: Any) -> onnx.ModelProto:
    """Its nodes begin with first, which must give h0."""
    layers = "".join(f"s{i} = Gemm(h{i}, w{i}, b{i}) h{i + 1} = Relu(s{i}) " for i in range(len(weights)))
    constants |= {f"w{i}": f32(w) for i, w in enumerate(weights)} | {f"b{i}": f32(b) for i, b in enumerate(biases)}
    return model(f"({ports}) => (float[N, 1] y) {{ {first} {layers} y = Sigmoid(s{len(weights) - 1}) }}", **constants)


def untrained(*widths: int) -> tuple[list[Array], list[Array]]:
    return [normal(a, b) * (2 / a) ** 0.5 for a, b in itertools.pairwise(widths)], [normal(b) / 10 for b in widths[1:]]


@case
def trained() -> Case:
    """A perceptron that is trained on real measurements. Its odd rows take each field from that field's values, however rare."""
    x, labels = load_breast_cancer(return_X_y=True)
    x = f32(x)
    with warnings.catch_warnings(action="ignore"):
        net = MLPClassifier((64, 32), max_iter=30, random_state=0).fit((x - x.mean(0)) / x.std(0), labels)
    graph = perceptron("float[N, 30] x", "c = Sub(x, mean) h0 = Div(c, deviation)", net.coefs_, net.intercepts_, mean=x.mean(0), deviation=x.std(0))
    return graph, lambda n: {"x": random.choice(x, n)}, {"x": random.permuted(x, axis=0)[:100]}


@case
def heavy_tails() -> Case:
    graph = perceptron("float[N, 8] x", "h0 = Div(x, size)", *untrained(8, 32, 16, 1), size=2000.0)
    return graph, lambda n: {"x": f32(1000 * random.pareto(1.1, (n, 8)))}, {"x": f32(1000 * random.pareto(0.3, (100, 8)))}


@case
def rare_categories() -> Case:
    table, (weights, biases) = normal(200, 4) * f32(random.lognormal(0, 1.5, (200, 1))), untrained(4, 16, 1)
    graph = perceptron("float[N, 4] x, int64[N] kind", "e = Gather(table, kind) h0 = Mul(e, x)", weights, biases, table=table)
    return graph, lambda n: {"x": normal(n, 4), "kind": np.minimum(random.zipf(2, n), 199)}, {"x": normal(100, 4), "kind": random.integers(0, 200, 100)}


@case
def constant_feature() -> Case:
    def draw(n: int, year: int = 2025) -> Rows:
        return {"x": f32(np.c_[normal(n, 5), np.full(n, year)])}

    graph = perceptron("float[N, 6] x", "h0 = Sub(x, mean)", *untrained(6, 16, 1), mean=f32([0, 0, 0, 0, 0, 2025]))
    return graph, draw, draw(100, 2026)


@case
def masked_attention() -> Case:
    """One block, in which one channel is a thousand times the others in odd requests, as in large language models."""
    text = """(float[N, 6, 8] x, int64[N, 1, 6] hidden) => (float[N, 1, 1] y) {
        n = LayerNormalization(x, gain) q = MatMul(n, wq) k = MatMul(n, wk) t = Transpose<perm = [0, 2, 1]>(k) s = MatMul(q, t)
        f = Cast<to = 1>(hidden) p = Mul(f, huge) z = Add(s, p) a = Softmax(z) v = MatMul(a, n) r = Add(v, x)
        m = LayerNormalization(r, gain) u = MatMul(m, wq) g = Gelu(u) o = ReduceMean(g, tokens) y = MatMul(o, w) }"""

    def draw(n: int, fewest: int = 1) -> Rows:
        return {"x": normal(n, 6, 8), "hidden": np.int64(np.arange(6) >= random.integers(fewest, 7, (n, 1, 1)))}

    odd = draw(100, -3)
    odd["x"][::2, 0, 3] *= 1000
    return model(text, gain=1 + normal(8) / 10, wq=normal(8, 8) / 3, wk=normal(8, 8) / 6, w=normal(8, 1), huge=-1e4, tokens=[1]), draw, odd


@case
def subnormals() -> Case:
    graph = model("(float[N, 1] x) => (float[N, 1] y) { p = Exp(x) l = Log(p) y = Max(l, floor) }", floor=-200.0)
    return graph, lambda n: {"x": -abs(10 * normal(n, 1))}, {"x": f32(random.uniform(-100, -88, (100, 1)))}


@case
def doubles() -> Case:
    def draw(n: int) -> Rows:
        opened = random.uniform(1.7e9, 1.8e9, (n, 1))
        return {"times": np.c_[opened, opened + random.uniform(0, 600, (n, 1))]}

    return model("(double[N, 2] times) => (double[N, 1] y) { a, b = Split<axis = 1, num_outputs = 2>(times) y = Sub(b, a) }"), draw, None
