"""Tabular networks, node for node as PyTorch's and scikit-learn's exporters write them."""

import numpy as np
from onnx import TensorProto

from networks import f32, fake, integer_layer

SIZES = (7, 300, 12)
END = np.iinfo(np.int64).max


def ints(*values):
    return np.array(values, np.int64)


def table(n, rows, *shape):
    return n.random.normal(size=(rows, *shape)).astype(f32)


def indices(n, *shape, rows):
    """Declares an input whose values zoo.py draws from -rows to rows - 1."""
    name = n.input(*shape, dtype=TensorProto.INT64)
    n.inputs[-1].doc_string = " ".join(map(str, np.ravel(rows)))
    return name


def head(n, x, fan_in, width=3):
    return n.gemm(n("Relu", n.gemm(x, fan_in, 16)), 16, width)


def columns(n):
    """cat([e(x[:, i]) for i, e in enumerate(tables)] + [numbers])"""
    x = indices(n, 3, rows=SIZES)
    found = [n("Gather", table(n, rows, 4), n("Gather", x, np.array(i), axis=1)) for i, rows in enumerate(SIZES)]
    return n.model(head(n, n("Concat", *found, n.input(5), axis=1), 17))


def an_input_each(n):
    a, b = indices(n, rows=1), indices(n, 1, rows=20000)
    found = n("Gather", table(n, 1, 3), a), n("Flatten", n("Gather", table(n, 20000, 2), b)), n("Gather", table(n, 30000, 1), n("Squeeze", b, ints(1)))
    return n.model(head(n, n("Concat", *found, axis=1), 6))


def one_table(n):
    """table(x + offsets).view(x.size(0), -1), beside standardized numbers"""
    x = indices(n, 3, rows=SIZES)
    shape = n("Concat", n("Slice", n("Shape", x), ints(0), ints(1)), ints(-1), axis=0)
    found = n("Reshape", n("Gather", table(n, 319, 4), n("Add", x, ints(0, 7, 307))), shape)
    numbers = n("Div", n("Sub", n.input(5), n.vector(5)), 1 + n.vector(5) ** 2)
    return n.model(head(n, n("Concat", found, numbers, axis=1), 17))


def stacked(n):
    pieces = n.split(indices(n, 3, rows=SIZES), 3)
    found = n("Concat", *(n("Gather", table(n, rows, 4), x) for x, rows in zip(pieces, SIZES)), axis=2)
    found = n("Concat", found, n("Gather", table(n, 5, 12), n("Clip", pieces[1], np.array(0), np.array(4))), axis=1)
    return n.model(head(n, n("Flatten", n("Transpose", found, perm=[0, 2, 1])), 24))


def categories_as_floats(n):
    """Has one float input, of which x[:, 0] says the row."""
    x = n.input(8)
    row = n("Cast", n("Div", n("Gather", x, np.array(0), axis=1), 0.6), to=TensorProto.INT64)
    rest = n("Slice", x, ints(END), ints(0), ints(1), ints(-2))
    return n.model(head(n, n("Concat", n("Gather", table(n, 9, 3), row), rest, axis=1), 7))


def integer_features(n):
    x = n("Cast", indices(n, 6, rows=[5000] * 6), to=TensorProto.FLOAT)
    return n.model(head(n, n("Log", n("Add", n("Relu", x), 1.0)), 6))


def wide_and_deep(n):
    x, numbers = indices(n, 4, rows=[50] * 4), n.input(5)
    normalized = n("BatchNormalization", numbers, 1 + n.vector(5), n.vector(5), n.vector(5), 1 + n.vector(5) ** 2)
    deep = n("Concat", n("ReduceMean", n("Gather", table(n, 50, 6), x), ints(1), keepdims=0), normalized, axis=1)
    wide = n("Add", n("ReduceSum", n("Gather", table(n, 50, 1), x), ints(1), keepdims=0), n.gemm(numbers, 5, 1))
    return n.model(n("Add", head(n, deep, 11, 1), wide))


def halves(n):
    a, b = n.split(n.gemm(n.input(9), 9, 12), 2)
    return n.model(n.gemm(n("Add", n("Concat", a, a, axis=1), n("Concat", b, n("Relu", b), axis=1)), 12, 3), b)


def tokens(n):
    """Passes each field's embedding through one layer, and weighs it by a gate."""
    x = n("Relu", n.matmul(n("Gather", table(n, 20, 6), indices(n, 4, rows=[20] * 4)), 6, 5))
    gates = n("Unsqueeze", n("Sigmoid", n.gemm(n.input(7), 7, 4)), ints(2))
    return n.model(head(n, n("Flatten", n("Mul", x, gates)), 20))


def softmax(n):
    y = n("Softmax", head(n, n.input(9), 9, 4), axis=1)
    return n.model(y, n("Mul", n("Gather", y, np.array(1), axis=1), 100.0))


def log_softmax(n):
    return n.model(n("LogSoftmax", head(n, n.input(9), 9), axis=1))


def scikit_learn(classes):
    def build(n):
        x = n("Scaler", n.input(9), offset=n.vector(9).tolist(), scale=(1 + n.vector(9)).tolist(), domain="ai.onnx.ml")
        x = n("Relu", n.matmul(n("Cast", x, to=TensorProto.FLOAT), 9, 20))
        if len(classes) == 2:
            p = n("Sigmoid", n.matmul(n("Sub", x, 0.45), 20, 1))
            p = n("Concat", n("Sub", 1.0, p), p, axis=1)
        else:
            p = n("Identity", n("Softmax", n.matmul(x, 20, len(classes))))
        label = n("ArrayFeatureExtractor", np.int32(classes), n("ArgMax", p, axis=1), domain="ai.onnx.ml")
        model = n.model(n("Cast", n("Reshape", label, ints(-1)), to=TensorProto.INT64), p)
        model.graph.output[0].type.tensor_type.elem_type = TensorProto.INT64
        return model

    return build


FLOAT = {
    f.__name__: f
    for f in (columns, an_input_each, one_table, stacked, categories_as_floats, integer_features, wide_and_deep, halves, tokens, softmax, log_softmax)
}
FLOAT |= {"two_classes": scikit_learn([0, 1]), "four_classes": scikit_learn([-1, 3, 10, 500])}


def float_table(n):
    x = n("Flatten", n("Tanh", n("Gather", table(n, 200, 5), indices(n, 2, rows=[200, 200]))))
    return n.model(fake(n, integer_layer(n, fake(n, n("Slice", x, ints(3), ints(-1), ints(1))), 0.031, 6, 3)))


def table_with_a_scale_a_row(n):
    values = n("DequantizeLinear", n.random.integers(-128, 128, (40, 5), np.int8), n.random.uniform(0.01, 0.03, 40).astype(f32), axis=0)
    return n.model(fake(n, n("Gather", values, indices(n, rows=40))))


BY_HAND = {f.__name__: f for f in (float_table, table_with_a_scale_a_row)}
