"""The arithmetic of docs/reference/models.md in NumPy, written without the Go code's
tables, steps or fusion. run(model, feeds) returns the graph's outputs."""

import math
from dataclasses import dataclass, replace

import numpy as np
from onnx import TensorProto, helper, numpy_helper
from onnx.reference import ReferenceEvaluator

f32, f64 = np.float32, np.float64
erf = np.vectorize(math.erf, otypes=[f64])


@dataclass
class Scaled:
    """A float tensor that is known to be integers times a scale."""

    integers: np.ndarray
    scale: np.ndarray
    is_product: bool = False
    has_bias: bool = False
    float_bias: object = None  # rounded only if the product is quantized next
    clamps: tuple = ()
    source: object = None  # the integers' type, if they were dequantized


@dataclass
class Arranged:
    """Some tensors, joined or rearranged. Each is quantized by its own rule."""

    arrange: object
    parts: list

    def each(self, f):
        return self.arrange(*map(f, self.parts))


def floats(x):
    if isinstance(x, Arranged):
        return x.each(floats)
    if not isinstance(x, Scaled):
        return x
    y = x.integers.astype(f32) * x.scale
    if x.float_bias is not None:
        y = y + x.float_bias
    for clamp, limit in x.clamps:
        y = clamp(y, limit)
    return y


def along(v, x, axis):
    if v.size == 1:
        return v.reshape(())
    return v.reshape([-1 if i == axis % x.ndim else 1 for i in range(x.ndim)])


def saturate(y, zero):
    limits = np.iinfo(zero.dtype)
    return np.clip(np.rint(y).astype(f64) + zero, limits.min, limits.max).astype(zero.dtype)


def dequantize(x, scale, zero=np.zeros(()), axis=1):
    return Scaled(x.astype(np.int64) - along(zero, x, axis).astype(np.int64), along(scale, x, axis), source=x.dtype)


def quantize(x, scale, zero=np.zeros((), np.uint8), axis=1):
    if isinstance(x, Arranged):
        return x.each(lambda part: quantize(part, scale, zero))
    if not (isinstance(x, Scaled) and x.is_product):
        x = floats(x)
        return saturate(x / along(scale, x, axis), along(zero, x, axis))
    acc = x.integers
    if x.float_bias is not None:
        acc = acc + np.rint(x.float_bias / x.scale).astype(np.int64)
    y = saturate(acc.astype(f32) * (x.scale / scale), zero)
    for clamp, limit in x.clamps:
        y = clamp(y, saturate(limit / scale, zero))
    return y


def multiply(x, w, alpha=1.0, transB=0, **_):
    weights = w.integers.T if transB else w.integers
    sums = (x.integers.astype(f64) @ weights).astype(np.int64)  # exact, and far faster than in integers
    return Scaled(sums, f32(alpha) * x.scale * w.scale.reshape(-1), is_product=True)


def is_sum(x):
    return isinstance(x, Scaled) and x.is_product and x.scale.size == 1 and x.float_bias is None and not x.clamps


def is_dequantized(x, *types):
    return isinstance(x, Scaled) and x.source is not None and x.scale.size == 1 and x.source in types


def mul(a, b):
    wide = np.int16, np.uint16
    if any(is_dequantized(x, *wide) for x in (a, b)) and all(is_dequantized(x, *wide, np.int32) for x in (a, b)):
        return Scaled(a.integers * b.integers, a.scale * b.scale, is_product=True)
    return floats(a) * floats(b)


def add(a, b):
    if is_sum(a) and (is_sum(b) or is_dequantized(b, np.int32)) and np.allclose(b.scale, a.scale, rtol=2**-21, atol=0):
        return replace(a, integers=a.integers + b.integers, has_bias=True)
    if isinstance(b, Scaled) and b.is_product:
        a, b = b, a
    if isinstance(a, Scaled) and a.is_product and not a.has_bias and not a.clamps:
        if not isinstance(b, Scaled):
            return replace(a, float_bias=b, has_bias=True)
        if np.allclose(b.scale, a.scale, rtol=2**-21, atol=0):
            return replace(a, integers=a.integers + b.integers, has_bias=True)
    return floats(a) + floats(b)


def clip(x, lo=None, hi=None):
    if isinstance(x, Arranged):
        return replace(x, parts=[clip(part, lo, hi) for part in x.parts])
    clamps = tuple((f, v) for f, v in ((np.maximum, lo), (np.minimum, hi)) if v is not None)
    if isinstance(x, Scaled) and x.is_product:
        return replace(x, clamps=x.clamps + clamps)
    x = floats(x)
    for clamp, limit in clamps:
        x = clamp(x, limit)
    return x


def gemm(x, w, c=None, beta=1.0, **attributes):
    y = multiply(x, w, **attributes)
    return y if c is None else add(y, c if beta == 1 else floats(c) * f32(beta))


def qgemm(x, sx, zx, w, sw, zw, c, sy, zy, **attributes):
    w = dequantize(w, sw, zw, 0 if attributes.get("transB") else 1)
    y = multiply(dequantize(x, sx, zx), w, **attributes)
    return quantize(y if c is None else replace(y, integers=y.integers + c), sy, zy)


def windows(x, fill, kernel_shape, strides=None, dilations=None, pads=None, auto_pad=b"NOTSET", ceil_mode=0, **_):
    """Returns each window of x, with the taps as more axes at the end."""
    n, kernel = len(kernel_shape), np.array(kernel_shape)
    size, strides, dilations = np.array(x.shape[2:]), np.array(strides or [1] * n), np.array(dilations or [1] * n)
    span, pads = (kernel - 1) * dilations + 1, np.reshape(pads or [0] * 2 * n, (2, n))
    if auto_pad.startswith(b"SAME"):
        total = np.maximum((size - 1) // strides * strides + span - size, 0)
        pads = np.array([total // 2, total - total // 2])[:: 1 if auto_pad == b"SAME_UPPER" else -1]
    if ceil_mode:
        pads[1] += (span - size - pads.sum(0)) % strides
    x = np.pad(x, [(0, 0), (0, 0), *pads.T], constant_values=fill)
    x = np.lib.stride_tricks.sliding_window_view(x, span, tuple(range(2, 2 + n)))
    return x[(..., *(slice(None, None, step) for step in (*strides, *dilations)))]


def by_channel(v, rank):
    if isinstance(v, Scaled):
        return Scaled(by_channel(v.integers, rank), by_channel(v.scale, rank))
    return np.reshape(v, [-1] + [1] * (rank - 2))


def conv(x, w, c=None, group=1, kernel_shape=None, **attributes):
    rank = x.integers.ndim
    taps = windows(x.integers, 0, w.integers.shape[2:], **attributes)
    axes = [1, *range(rank, 2 * rank - 2)], list(range(1, rank))
    sums = [np.tensordot(*pair, axes) for pair in zip(np.split(taps, group, 1), np.split(w.integers, group))]
    y = Scaled(np.moveaxis(np.concatenate(sums, -1), -1, 1), by_channel(x.scale * w.scale, rank), is_product=True)
    return y if c is None else add(y, by_channel(c, rank))


def conv_transpose(x, w, c, strides, pads, output_padding, kernel_shape, group):
    """Is a convolution, with the kernel turned round, of the input spread out with zeros."""
    spread = np.zeros([*x.integers.shape[:2], *((np.array(x.integers.shape[2:]) - 1) * strides + 1)], np.int64)
    spread[(..., *(slice(None, None, step) for step in strides))] = x.integers
    pads = np.array(kernel_shape) - 1 - np.reshape(pads, (2, -1)) + [np.zeros_like(output_padding), output_padding]
    turned = np.flip(w.integers.swapaxes(0, 1), tuple(range(2, spread.ndim)))
    return conv(replace(x, integers=spread), replace(w, integers=turned), c, pads=pads.reshape(-1).tolist())


def qlinear_conv(x, sx, zx, w, sw, zw, sy, zy, c=np.zeros(1, np.int64), **attributes):
    y = conv(dequantize(x, sx, zx), dequantize(w, sw, zw, 0), **attributes)
    return quantize(replace(y, integers=y.integers + by_channel(c, x.ndim)), sy, zy)


def max_pool(x, **attributes):
    if isinstance(x, Scaled):
        return replace(x, integers=max_pool(x.integers, **attributes))
    return windows(x, x.min(), **attributes).max(tuple(range(x.ndim, 2 * x.ndim - 2)))


def average_pool(x, count_include_pad=0, **attributes):
    taps = tuple(range(x.integers.ndim, 2 * x.integers.ndim - 2))
    counts = windows(np.ones_like(x.integers[:1, :1]), count_include_pad, **attributes).sum(taps)
    common = np.lcm.reduce(counts.reshape(-1))
    sums = windows(x.integers, 0, **attributes).sum(taps) * (common // counts)
    return Scaled(sums, x.scale / f32(common), is_product=True, has_bias=True)


def global_average_pool(x):
    return reduce(mean=True)(x, range(2, x.integers.ndim))


def qlinear_global_average_pool(x, sx, zx, sy, zy, **_):
    sums = global_average_pool(dequantize(x, sx, zx)).integers
    return saturate(sums.astype(f32) * (sx / (sy * f32(math.prod(x.shape[2:])))), zy)


def fma(a, b, c):
    return (np.longdouble(a) * np.longdouble(b) + np.longdouble(c)).astype(f32)


def qlinear_add(a, sa, za, b, sb, zb, sy, zy):
    ra, rb = sa / sy, sb / sy
    offset = f32(zy) - fma(ra, za, rb * f32(zb))
    return saturate(fma(a, ra, fma(b, rb, offset)), np.zeros((), zy.dtype))


def gelu(x, approximate=b"none"):
    if approximate == b"tanh":
        return x / 2 * (1 + np.tanh(math.sqrt(2 / math.pi) * (x + 0.044715 * x**3)))
    return x / 2 * (1 + erf(x / math.sqrt(2)))


def qlinear_concat(sy, zy, *inputs, axis):
    parts = [floats(dequantize(*inputs[i : i + 3])) for i in range(0, len(inputs), 3)]
    return quantize(np.concatenate(parts, axis), sy, zy)


def reduce(mean):
    def run(x, axes=None, keepdims=1, noop_with_empty_axes=0):
        if axes is None or not len(axes):
            axes = [] if noop_with_empty_axes else range(x.integers.ndim)
        scale = x.scale / f32(math.prod(x.integers.shape[axis] for axis in axes) if mean else 1)
        return Scaled(x.integers.sum(tuple(axes), keepdims=bool(keepdims)), scale, is_product=True, has_bias=True)

    return run


def softmax(x, axis=-1, opset=None):
    y = np.exp(x - x.max(axis, keepdims=True))
    return y / y.sum(axis, keepdims=True)


def round12(v):
    """Rounds to an integer of 12 significant bits."""
    shift = np.maximum(np.frexp(v)[1] - 12, 0)
    return np.ldexp(np.rint(np.ldexp(v, -shift)), shift).astype(np.int64)


def proved_softmax(x, axis=-1, opset=None):
    if is_dequantized(x, np.int8, np.uint8) and x.integers.shape[axis] <= 2**14:
        below, log = fine_logs(x, axis)
        return np.exp(-((np.rint(2**21 * np.minimum(below, 104)) + (log + 2) // 4) / 2**21).astype(f32).astype(f64)).astype(f32)
    a = math.ceil(4096 * x.scale.item())
    u, one = f32(x.scale.item()) / f32(a), 2.0 ** (28 - (x.integers.shape[axis] - 1).bit_length())
    d = x.integers.max(axis, keepdims=True) - x.integers
    sums = round12(one * np.exp(-f64(u) * a * d)).sum(axis, keepdims=True)
    if d.shape[axis] > 2048:
        sums = ((4096 * one * np.exp(-f64(u) * a * d)).astype(np.int64).sum(axis, keepdims=True) + 2048) // 4096
    log = np.rint(np.rint(4096 * np.log(sums / one)) / (4096 * f64(u))).astype(np.int64)
    return np.exp(-((a * d + log).astype(f32) * u).astype(f64)).astype(f32)


def fine_logs(x, axis):
    """Returns how far each score is below its row's greatest, and 2^23 times the logarithm of the sum of those powers."""
    s, one, steps = x.scale.item(), 2 ** (28 - (x.integers.shape[axis] - 1).bit_length()), 2**23
    d = x.integers.max(axis, keepdims=True) - x.integers
    sums = ((4096 * one * np.exp(-s * d)).astype(np.int64).sum(axis, keepdims=True) + 2048) // 4096
    gap = 2 ** (np.frexp(sums)[1].astype(np.int64) - 12)
    first = sums - sums % gap
    log = np.rint(steps * np.log(first / one)) + (((sums - first) * ((steps << 16) // (first + gap // 2)) + 2**15) >> 16)
    return s * d, log


def fine_softmax(x, k, axis=-1, opset=None):
    """Returns k times a softmax, before it is rounded."""
    below, log = fine_logs(x, axis)
    return k * np.exp(-(np.rint(2**23 * np.minimum(below, 13)) + log) / 2**23)


def qlinear_softmax(x, sx, zx, sy, zy, inner=False, **attributes):
    x, k = dequantize(x, sx, zx), np.floor(1 / sy)
    return saturate(fine_softmax(x, k.item(), **attributes), zy) if inner else quantize(once(softmax)(x, **attributes), 1 / k, zy)


def fine_standardize(d, rho, one, epsilon):
    n, b = d.shape[-1], 2**14
    u = (d * d).sum(-1, keepdims=True) * b * b + round(n * epsilon * b * b) - rho * rho * b * b // n
    p = b >> (np.frexp(u // (b * b))[1].astype(np.int64) + 1) // 2
    top, rest = np.divmod(u * p * p // (b * b), b)
    g, after = (np.rint(one * np.sqrt(n * b / np.maximum(m, b // 4))).astype(np.int64) for m in (top, top + 1))
    r, f = np.divmod((g - (g - after) * rest // b) * p, b)
    return d * r + (d * f + b // 2) // b - (rho * r + n // 2) // n


def normalization(centered):
    def run(x, gain, bias=None, axis=-1, epsilon=float(f32(1e-5)), stash_type=1):
        rows = x.integers.reshape(*x.integers.shape[:axis], -1)
        n = rows.shape[-1]
        one = 2.0 ** (22 - max(0, math.ceil(math.log(n / 1000, 4))))
        sums = rows.sum(-1, keepdims=True) * centered
        mean = (sums + n // 2) // n
        d, rho = rows - mean, sums - n * mean
        v = (d * d).sum(-1, keepdims=True) - rho * rho // n
        w = np.select([v <= 4096, v < 4095 << 16], [v - rho * rho % n * 4096 // n / 4096, v], (v >> 16 << 16) + (1 << 15))
        r = round12(one / np.sqrt(np.maximum(w, 0.5) / n + epsilon / x.scale.item() ** 2))
        t = d * r - rho * (r // n)
        if is_dequantized(x, np.int8, np.uint8) and n * (255**2 + 1 + epsilon / x.scale.item() ** 2) < 2**28:
            t = fine_standardize(d, rho, one, epsilon / x.scale.item() ** 2)
        y = t.reshape(x.integers.shape).astype(f32) * f32(1 / one) * floats(gain)
        return y if bias is None else y + floats(bias)

    return run


def argmax(x, axis=0, keepdims=1):
    return np.argmax(x.integers if is_sum(x) else floats(x), axis, keepdims=bool(keepdims))


def label_encoder(x, values_floats, default_float, keys_strings=(), keys_floats=()):
    table = dict(zip([key.decode() for key in keys_strings] or keys_floats, values_floats))
    return np.vectorize(lambda key: table.get(key, default_float), otypes=[f32])(x)


def batch_normalization(x, *constants, epsilon=float(f32(1e-5)), **_for_training):
    constants = [by_channel(floats(c), floats(x).ndim) for c in constants]
    if isinstance(x, Scaled):
        return once(lambda x, scale, bias, mean, variance: (x - mean) / np.sqrt(variance + epsilon) * scale + bias)(x, *constants)
    scale, bias, mean, variance = map(floats, constants)  # x is an input
    scale = 1 / np.sqrt(variance + f32(epsilon)) * scale
    return x * scale + (bias - mean * scale)


def once(f):
    """Computes in float64, and rounds to float32 once."""
    return lambda *xs, **attributes: f(*(floats(x).astype(f64) for x in xs), **attributes).astype(f32)


def qlinear(f):
    def run(*inputs, **attributes):
        operands = [dequantize(*inputs[i : i + 3]) for i in range(0, len(inputs) - 2, 3)]
        return quantize(f(*operands, **attributes), *inputs[-2:])

    return run


sigmoid = once(lambda x: 1 / (1 + np.exp(-x)))
leaky_relu = once(lambda x, alpha=float(f32(0.01)): np.where(x < 0, alpha * x, x))

OPERATORS = {
    "QuantizeLinear": quantize,
    "DequantizeLinear": dequantize,
    "Gemm": gemm,
    "MatMul": gemm,
    "QGemm": qgemm,
    "QLinearMatMul": lambda *inputs: qgemm(*inputs[:6], None, *inputs[6:]),
    "Conv": conv,
    "ConvTranspose": conv_transpose,
    "QLinearConv": qlinear_conv,
    "MaxPool": max_pool,
    "AveragePool": average_pool,
    "GlobalAveragePool": global_average_pool,
    "QLinearAveragePool": qlinear(average_pool),
    "QLinearGlobalAveragePool": qlinear_global_average_pool,
    "Add": add,
    "Mul": mul,
    "QLinearAdd": qlinear_add,
    "QLinearMul": qlinear(once(np.multiply)),
    "QLinearSigmoid": qlinear(sigmoid),
    "QLinearLeakyRelu": qlinear(leaky_relu),
    "QLinearConcat": qlinear_concat,
    "Relu": lambda x: clip(x, f32(0)),
    "Clip": clip,
    "Sigmoid": sigmoid,
    "LeakyRelu": leaky_relu,
    "Gelu": once(gelu),
    "Erf": once(erf),
    "Softmax": once(softmax),
    "QLinearSoftmax": qlinear_softmax,
    "LayerNormalization": normalization(centered=True),
    "RMSNormalization": normalization(centered=False),
    "ArgMax": argmax,
    "LabelEncoder": label_encoder,
    "ZipMap": lambda x, **_: x,
    "BatchNormalization": batch_normalization,
    "ReduceSum": reduce(mean=False),
    "ReduceMean": reduce(mean=True),
    "Scaler": lambda x, offset, scale: (x - f32(offset)) * f32(scale),
    "ArrayFeatureExtractor": lambda labels, index: labels[index],
    "Identity": lambda x: x,
}


def standard(node, inputs):
    """Leaves an operator to ONNX's own reference, in float64."""
    inputs = [floats(x) for x in inputs]
    feeds = {name: x.astype(f64) if x.dtype == f32 else x for name, x in zip(node.input, inputs) if name}
    doubles = any(a.name == "to" and a.i == TensorProto.DOUBLE for a in node.attribute) or any(x is not None and x.dtype == f64 for x in inputs)
    return [y.astype(f32) if y.dtype == f64 and not doubles else y for y in ReferenceEvaluator(node).run(None, feeds)]


MOVES = {"Reshape", "Flatten", "Squeeze", "Unsqueeze", "Transpose", "Slice", "Gather", "Expand", "ReduceMax"}


def move(node, x, *others):
    """Keeps track of the integers behind floats that are only rearranged."""

    def arrange(y):
        return standard(node, [y, *others])[0]

    if isinstance(x, Scaled) and x.scale.size == 1 and x.float_bias is None:
        return replace(x, integers=arrange(x.integers))
    if isinstance(x, Scaled) and not x.is_product and node.op_type == "Transpose":
        return Scaled(arrange(x.integers), x.scale.T)
    return Arranged(arrange, [x]) if isinstance(x, Arranged) or isinstance(x, Scaled) and x.is_product else arrange(x)


AFTER_ENDING = """QuantizeLinear DequantizeLinear Cast Identity Dropout Reshape Flatten Squeeze Unsqueeze Transpose Gather
    Slice Split ArrayFeatureExtractor ZipMap Scaler Softmax LogSoftmax QLinearSoftmax ArgMax Add Sub Mul Div Max Min Clip
    Relu Neg Round Log Sqrt QLinearAdd QLinearMul""".split()


def ends_model(graph, last):
    """Says whether all that follows a node is arithmetic with constants, which the verifier can do."""
    varying, following = {x.name for x in graph.input}, set(last.output)
    for node in graph.node:
        operands = [name for name in node.input if name in varying and node.op_type != "Shape"]
        if following.intersection(operands):
            if len(operands) > 1 or node.op_type not in AFTER_ENDING:
                return False
            following.update(node.output)
        varying.update(node.output if operands else [])
    return True


def apply(graph, node, inputs):
    """Returns one node's outputs."""
    op, attributes = node.op_type, {a.name: helper.get_attribute_value(a) for a in node.attribute}
    if op in MOVES:
        return [move(node, *inputs)]
    if op == "Concat" and any(isinstance(x, (Scaled, Arranged)) for x in inputs):
        return [Arranged(lambda *parts: np.concatenate(parts, attributes["axis"]), inputs)]
    if op in ("Max", "Min") and len(inputs) == 2 and isinstance(inputs[1], np.ndarray) and inputs[1].shape == ():
        return [clip(inputs[0], **{"lo" if op == "Max" else "hi": inputs[1]})]
    if op in ("Softmax", "QLinearSoftmax"):
        later_axes = floats(inputs[0]).shape[attributes.get("axis", -1) :][1:]
        if math.prod(later_axes) > 1 or is_sum(inputs[0]) or not ends_model(graph, node):
            return [proved_softmax(*inputs, **attributes) if op == "Softmax" else qlinear_softmax(*inputs, inner=True, **attributes)]
    return [OPERATORS[op](*inputs, **attributes)] if op in OPERATORS else standard(node, inputs)


def trace(model, feeds):
    """Returns every value of the graph, by its name."""
    values = {t.name: numpy_helper.to_array(t) for t in model.graph.initializer} | feeds | {"": None}
    for node in model.graph.node:
        values.update(zip(node.output, apply(model.graph, node, [values[name] for name in node.input])))
    return values


def run(model, feeds):
    values = trace(model, feeds)
    return [floats(values[output.name]) for output in model.graph.output]
