"""Telling a difference that last bits cause from one that a misreading causes.

A count lies exactly on a tree's split after PCA. ONNX Runtime's float32 sum falls on one side of the split, and the exact sum on
the other, so the new file is a whole leaf away from the original. A misread operator would look the same. So the original is
run again, with each inexact node in doubles and its last bits changed at random. Last bits explain a difference only if
that moves the original's own output about as far.

This file knows nothing of the plain graph, and so shares none of its misreadings.
"""

from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
import onnx
from onnx import TensorProto, helper

from .graph import Array
from .writer import session

# The operators whose last bits ONNX leaves to the runtime. ONNX Runtime can compute only the first set in doubles.
_IN_DOUBLES = {
    "MatMul", "Gemm", "Einsum", "CumSum", "Exp", "Log", "Pow", "Sigmoid", "Tanh", "Softmax", "LogSoftmax",
    "ReduceSum", "ReduceMean", "ReduceSumSquare", "ReduceL1", "ReduceL2", "ReduceLogSum", "ReduceLogSumExp",
    "BatchNormalization", "LayerNormalization", "TreeEnsembleRegressor", "TreeEnsembleClassifier",
}  # fmt: skip
_IN_FLOATS = {
    "Conv", "ConvTranspose", "AveragePool", "GlobalAveragePool", "LSTM", "GRU", "RNN", "Attention", "MultiHeadAttention", "ReduceProd",
    "LRN", "InstanceNormalization", "GroupNormalization", "RMSNormalization", "MeanVarianceNormalization", "LpNormalization",
    "Erf", "Gelu", "Elu", "Selu", "Celu", "Softplus", "Mish", "Sin", "Cos", "Tan", "Atan", "Sinh", "Cosh",
    "LinearRegressor", "LinearClassifier", "SVMRegressor", "SVMClassifier", "Normalizer",
}  # fmt: skip
_WITH_BODIES = {"Scan", "Loop", "If"}  # Their bodies stay as they are, and only their results are shaken.
# A few units of each type's last place. A card's Exp of doubles has some 42 bits.
_LAST_BITS: dict[int, float] = {TensorProto.FLOAT16: 2.0**-10, TensorProto.FLOAT: 2.0**-22, TensorProto.DOUBLE: 2.0**-42}


class InDoubles:
    """Runs a model as a session of ONNX Runtime does, but each inexact node computes in doubles if it can, and rounds its result.

    If it is shaken, each run also changes the last bits of those results anew. The example is any request of the shapes that will be run."""

    def __init__(self, model: onnx.ModelProto, example: Mapping[str, Array], is_shaken: bool = False) -> None:
        self._values, self._is_shaken = _floats(model, example), is_shaken
        self._factors: dict[str, tuple[float, tuple[int, ...]]] = {}  # the inputs that shake: how far each may be from 1, and its shape
        self._random, self._count = np.random.default_rng(0), 0
        copy = onnx.ModelProto()
        copy.CopyFrom(model)
        copy.graph.ClearField("node")
        self._graph = copy.graph
        for node in model.graph.node:
            self._append(onnx.NodeProto.FromString(node.SerializeToString()))
        self._session = session(copy, 1)

    def run(self, outputs: None, feeds: Mapping[str, Array]) -> list[Any]:
        factors = {name: np.asarray(1 + self._random.uniform(-width, width, shape)) for name, (width, shape) in self._factors.items()}
        return list(self._session.run(outputs, {**feeds, **factors}))

    def _append(self, node: onnx.NodeProto) -> None:
        has_floats = bool(node.input) and node.input[0] in self._values
        is_widened = has_floats and node.op_type in _IN_DOUBLES
        if is_widened:
            node.input[:] = [self._cast(x, TensorProto.DOUBLE) if x in self._values else x for x in node.input]
        elif has_floats and node.op_type in _IN_FLOATS:  # An operand's last bits count for far more where a sum cancels.
            node.input[0] = self._rounded(node.input[0], node.input[0], self._name())
        is_inexact = is_widened or node.op_type in _IN_FLOATS | _WITH_BODIES
        # ONNX Runtime leaves out some roundings to float16.
        renamed = {y: self._name() for y in node.output if y in self._values and (is_inexact or self._values[y][0] == TensorProto.FLOAT16)}
        node.output[:] = [renamed.get(y, y) for y in node.output]
        self._graph.node.append(node)
        for y, unrounded in renamed.items():
            self._rounded(unrounded, y, y)

    def _rounded(self, x: str, like: str, y: str) -> str:
        """Writes x to y, in the type of a value of the original, and with other last bits if the copy is shaken."""
        kind, shape = self._values[like]
        if self._is_shaken:
            factor, wide, x = self._name(), self._cast(x, TensorProto.DOUBLE), self._name()
            self._factors[factor] = _LAST_BITS[kind], shape
            self._graph.input.append(helper.make_tensor_value_info(factor, TensorProto.DOUBLE, shape))
            self._graph.node.append(helper.make_node("Mul", [wide, factor], [x]))
        self._graph.node.append(helper.make_node("Cast", [x], [y], to=kind))
        return y

    def _cast(self, x: str, to: int) -> str:
        self._graph.node.append(helper.make_node("Cast", [x], [y := self._name()], to=to))
        return y

    def _name(self) -> str:
        self._count += 1
        return f"sliceproof/doubles/{self._count}"


def shaken(model: onnx.ModelProto) -> Callable[[Mapping[str, Array]], list[Any]]:
    """Returns the run of a shaken copy. The copy is made only once it is needed, and anew for requests of other shapes."""
    copies: dict[tuple[tuple[int, ...], ...], InDoubles] = {}

    def run(feeds: Mapping[str, Array]) -> list[Any]:
        if (shapes := tuple(x.shape for x in feeds.values())) not in copies:
            copies[shapes] = InDoubles(model, feeds, is_shaken=True)
        return copies[shapes].run(None, feeds)

    return run


def _floats(model: onnx.ModelProto, example: Mapping[str, Array]) -> dict[str, tuple[int, tuple[int, ...]]]:
    """Gives the type and the shape of each value of floats. It runs the model, since ONNX's inference leaves many unknown."""
    probe = onnx.ModelProto()
    probe.CopyFrom(model)
    outputs = {value.name for value in model.graph.output}
    probe.graph.output.extend(onnx.ValueInfoProto(name=y) for node in model.graph.node for y in node.output if y and y not in outputs)
    values = dict(zip((value.name for value in probe.graph.output), session(probe, 1).run(None, dict(example)), strict=True), **example)
    found = {name: (helper.np_dtype_to_tensor_dtype(x.dtype), x.shape) for name, x in values.items() if isinstance(x, np.ndarray) and x.dtype.kind == "f"}
    return found | {c.name: (c.data_type, tuple(c.dims)) for c in model.graph.initializer if c.data_type in _LAST_BITS}


def distances(a: Array, b: Array) -> Array:
    """Says how far apart two outputs are in each row. Labels that differ are 1 apart, and a NaN is infinitely far from a number."""
    if a.dtype.kind == "f":
        b = b.reshape(a.shape)
        are_same = (a == b) | np.isnan(a) & np.isnan(b)
        with np.errstate(invalid="ignore"):
            gaps = np.where(are_same, 0, np.nan_to_num(np.abs(a.astype(np.float64) - b), nan=np.inf, posinf=np.inf))
    else:
        gaps = a.astype(str) != b.reshape(a.shape).astype(a.dtype).astype(str)
    return np.asarray(gaps.reshape(len(a), -1).max(1), np.float64)
