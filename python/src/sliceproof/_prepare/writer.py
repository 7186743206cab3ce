"""Writing nodes of the plain graph as ONNX, and running them. Every tensor gains a first axis for the requests."""

import hashlib
import json
import os
import secrets
import tempfile
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import onnx
import onnxruntime  # type: ignore[import-untyped]
from onnx import TensorProto, helper, numpy_helper

from . import large
from .graph import CARD_FUNCTIONS, COMPARISONS, Array, Tensor, Unsupported, Value, ancestors, is_wide

ML = "ai.onnx.ml"
WATCH = "sliceproof.watch"
_IN_DOUBLES = CARD_FUNCTIONS - {"Single"} | {"Ceil", "Sign"}


def session(model: onnx.ModelProto | Path, threads: int = 0) -> Any:
    """Loads a model with no fusion, so that each node means what ONNX says."""
    if not isinstance(model, Path) and large.is_large(model):
        with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
            large.save(model, path := Path(folder, "model.onnx"))
            return session(path, threads)
    options = onnxruntime.SessionOptions()
    options.graph_optimization_level = onnxruntime.GraphOptimizationLevel.ORT_DISABLE_ALL
    onnxruntime.disable_telemetry_events()  # some builds would tell their maker of the model
    # Left to count the cores itself, ONNX Runtime pins a thread to each of the machine's, whichever the process may use.
    cores = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count()
    options.log_severity_level, options.intra_op_num_threads = 4, threads or cores or 1
    options.add_session_config_entry("session.intra_op.allow_spinning", "0")
    return onnxruntime.InferenceSession(model if isinstance(model, Path) else model.SerializeToString(), options, providers=["CPUExecutionProvider"])


def session_with(model: onnx.ModelProto, more: Sequence[str] = ()) -> Any:
    """Loads a model, with some more of its values as outputs."""
    outputs = [value.name for value in model.graph.output]
    model.graph.output.extend(onnx.ValueInfoProto(name=name) for name in dict.fromkeys(more) if name not in outputs)
    try:
        return session(model)
    except Exception as error:  # ONNX Runtime's errors have no other class in common.
        raise Unsupported(f"ONNX Runtime can't load it: {str(error).strip():.300}") from None
    finally:
        del model.graph.output[len(outputs) :]


def stamp() -> dict[str, str]:
    """Returns the metadata of every prepared file: a new salt, and the release whose rules it was held to. model publish warns of a file without the latter."""
    return {"sliceproof.salt": secrets.token_hex(32), "sliceproof.rules": "0.3.1"}


def integers(*values: int) -> Array:
    return np.array(values, np.int64)


class Writer:
    """The nodes and constants of a file."""

    def __init__(self, tables_in_doubles: bool = False) -> None:
        self._tables_in_doubles = tables_in_doubles  # which no proof can have: see Program
        self.nodes: list[onnx.NodeProto] = []
        self.constants: dict[str, TensorProto] = {}
        self.opset = 21  # the first with 16-bit quantization
        self._ml_opset = 2
        self.ends: dict[str, list[int]] = {}  # the codes at which some quantized values have saturated
        self.guards: list[str] = []  # values that no output reads, and that the card is to compute all the same
        self._doubles: dict[str, str] = {}  # for the values that the card has as doubles, the same before they were rounded
        self.inexact: set[str] = set()  # integers that were rounded, and all that is computed from them

    def constant(self, value: Array) -> str:
        content = repr(value.tolist()).encode() if value.dtype == object else value.tobytes()
        name = "prepared/" + hashlib.sha256(f"{value.dtype}{value.shape}".encode() + content).hexdigest()[:24]
        if name not in self.constants:
            self.constants[name] = numpy_helper.from_array(value, name)
        return name

    def node(self, op: str, *inputs: str | Array, domain: str = "", **attributes: Any) -> str:
        names = [x if isinstance(x, str) else self.constant(x) for x in inputs]
        name = f"prepared/{op}_{len(self.nodes)}"
        self.nodes.append(helper.make_node(op, names, [name], name, domain=domain, **attributes))
        if not self.inexact.isdisjoint(names):
            self.inexact.add(name)
        return name

    def reshape(self, x: str, shape: Sequence[int]) -> str:
        return self.node("Reshape", x, integers(-1, *shape))

    def write(self, t: Tensor, *names: str) -> str:
        """Writes one node, given the names of its arguments that are tensors, or of all its arguments."""
        if t.double and (t.raw or self._tables_in_doubles) and t.op in _IN_DOUBLES:
            y = self._write(t, *map(self._double, names), dtype=np.float64)
            return y if t.op in COMPARISONS else self.single(y)
        y = self._write(t, *names)
        if is_wide(t) and t.op == "Input":
            self._doubles[y] = self._arranged(t, self.node("Cast", t.attributes["name"], to=TensorProto.DOUBLE))
        elif is_wide(t):
            self._doubles[y] = self._write(t, *map(self._double, names))
        return y

    def single(self, doubles: str) -> str:
        """Rounds doubles to float32. A node that computes in doubles gets them as they were."""
        y = self.node("Cast", doubles, to=TensorProto.FLOAT)
        self._doubles[y] = doubles
        return y

    def _double(self, x: str) -> str:
        return self._doubles.get(x) or self.node("Cast", x, to=TensorProto.DOUBLE)

    def _arranged(self, t: Tensor, x: str) -> str:
        """Gives an input the shape of its tensor."""
        if axis := t.attributes["batch_axis"]:
            x = self.node("Transpose", x, perm=[axis, *(i for i in range(t.ndim) if i != axis)])
        return self.reshape(x, t.shape)

    def _write(self, t: Tensor, *names: str, dtype: type = np.float32) -> str:
        given = iter(names)
        args = [next(given) if isinstance(x, Tensor) or len(names) == len(t.args) else _floats(x, dtype) for x in t.args]
        x, a = names[0] if names else "", t.attributes
        match t.op:
            case "Input":
                y = (
                    a["name"]
                    if a["type"] in (TensorProto.STRING, TensorProto.FLOAT)
                    else self.node("Cast", a["name"], to=TensorProto.FLOAT)
                )
                return self._arranged(t, y)
            case "Single":
                return self.node("Cast", x, to=TensorProto.FLOAT)
            case "Read":  # In a file of floats, this is where the card ends and the proof begins.
                return self.node("Identity", x)
            case "Reshape":
                return self.reshape(x, t.shape)
            case "Transpose":
                return self.node("Transpose", x, perm=[0, *(axis + 1 for axis in a["perm"])])
            case "Expand":
                return self.node("Expand", x, integers(1, *t.shape))
            case "Pad":
                return self.node("Pad", x, np.array([(0, 0), *a["widths"]], np.int64).T.ravel())
            case "Take":
                return self._take(x, a["indices"], a["axis"] + 1)
            case "Concat":
                return self.concat(args, a["axis"] + 1)
            case "ReduceSum" | "ReduceMax":
                return self.node(t.op, x, integers(*a["axes"]) + 1)
            case "Conv" | "ConvTranspose" | "MaxPool" | "AveragePool":
                return self.reshape(self.node(t.op, self.reshape(x, t.source.shape[1:]), *args[1:], **a), t.shape)
            case "Gemm":
                return self.reshape(self.node("Gemm", self.reshape(x, t.source.shape[-1:]), *args[1:]), t.shape)
            case "Normalize":
                self.opset = max(self.opset, 21 if a["centered"] else 23)
                op = "LayerNormalization" if a["centered"] else "RMSNormalization"
                return self.node(op, x, np.ones(t.shape[-1], np.float32), epsilon=max(a["epsilon"], 1e-30))  # the importer refuses 0
            case "Softmax":
                if len(args) > 1 and len(names) == len(t.tensors):  # the second is 1 where the first counts
                    kept = self.node("Cast", args[1], to=TensorProto.BOOL)
                    x = self.node("Where", kept, args[0], np.array(-1e30, np.float32))
                return self.node("Softmax", x)
            case "ArgMax":
                return self.node("Cast", self.node("ArgMax", x, axis=-1, keepdims=0), to=TensorProto.FLOAT)
            case "Embed":
                return self.node("Gather", args[1], self.node("Cast", x, to=TensorProto.INT64))
            case "Leaves":
                return self.reshape(self.node("TreeEnsembleRegressor", self.reshape(x, t.source.shape[1:]), domain=ML, **a), t.shape)
            case "Lookup" if a["in_doubles"]:
                self._ml_opset = 4
                tables: dict[str, Any] = {f"{name}_tensor": numpy_helper.from_array(_floats(a[name], np.float64).ravel()) for name in ("keys", "values", "default")}
                return self.node("Cast", self.node("LabelEncoder", self._double(x), domain=ML, **tables), to=TensorProto.FLOAT)
            case "Lookup":
                keys = (
                    {"keys_strings": a["keys"].tolist()}
                    if a["keys"].dtype == object
                    else {"keys_floats": _floats(a["keys"]).tolist()}
                )
                return self.node(
                    "LabelEncoder",
                    x,
                    domain=ML,
                    values_floats=_floats(a["values"]).tolist(),
                    default_float=float(a["default"]),
                    **keys,
                )
            case "Mul" if t.divisor is not None:  # The product may be a bit off the quotient, which Floor or Less would show.
                return self.node("Div", x, _floats(t.divisor, dtype))
            case "Exp" if dtype is np.float64:  # The card's Exp has some 42 bits, and would take a small operand to 1 itself.
                is_small = self.node("Less", self.node("Abs", x), np.array(2.0**-26))
                return self.node("Where", is_small, self.node("Add", x, np.ones(())), self.node("Exp", x))
            case "Where":
                condition = self.node("Cast", args[0], to=TensorProto.FLOAT) if dtype is np.float64 else args[0]
                return self.node("Where", self.node("Cast", condition, to=TensorProto.BOOL), *args[1:])
        y = self.node(t.op, *args, **a)
        return self.node("Cast", y, to=TensorProto.FLOAT) if t.op in COMPARISONS else y

    def _take(self, x: str, indices: Array, axis: int) -> str:
        step = int(indices[1] - indices[0]) if len(indices) > 1 else 1
        if step < 1 or (np.diff(indices) != step).any():
            return self.node("Gather", x, indices, axis=axis)
        return self.node("Slice", x, indices[:1], indices[-1:] + 1, integers(axis), integers(step))

    def concat(self, parts: Sequence[str | Array], axis: int) -> str:
        """Joins tensors, and constants that it repeats for each request."""
        names = [part for part in parts if isinstance(part, str)]
        if len(names) < len(parts):
            requests = self.node("Shape", names[0], end=1)
            names = [
                part
                if isinstance(part, str)
                else self.node("Expand", part, self.node("Concat", requests, integers(*part.shape), axis=0))
                for part in parts
            ]
        return self.node("Concat", *names, axis=axis)

    def write_all(self, results: Sequence[Tensor], names: dict[Tensor, str]) -> list[str]:
        """Writes all the nodes that the results need, and adds them to names."""
        for t in ancestors(results, names):
            names[t] = self.write(t, *(names[x] for x in t.tensors))
        return [names[t] for t in results]

    def model(self, inputs: Sequence[onnx.ValueInfoProto], outputs: Sequence[onnx.ValueInfoProto]) -> onnx.ModelProto:
        needed, nodes = {*(value.name for value in outputs), *self.guards}, []
        for node in reversed(self.nodes):
            if node.output[0] in needed:
                needed.update(node.input)
                nodes.append(node)
        graph = helper.make_graph(nodes[::-1], "prepared", inputs, outputs)
        opsets = [helper.make_opsetid("", self.opset), helper.make_opsetid(ML, self._ml_opset)]
        model = helper.make_model(graph, opset_imports=opsets, ir_version=10, producer_name="sliceproof.prepare")
        watched = {name: self.ends.get(name, []) for name in (*self.guards, *self.ends) if name in needed}
        helper.set_model_props(model, {WATCH: json.dumps(watched)} if watched else {})
        return large.with_constants(model, (value for name, value in self.constants.items() if name in needed))


def _floats(x: Value, dtype: type = np.float32) -> Array:
    return np.asarray(x) if np.asarray(x).dtype == object else np.asarray(x, dtype)


class Program:
    """Computes some tensors from others, for any number of requests.

    As in a prepared file, only what the card computes is in doubles, unless the tables are asked to be as the model has them."""

    def __init__(self, results: Sequence[Tensor], given: Sequence[Tensor], threads: int = 0, tables_in_doubles: bool = False) -> None:
        writer, self.given = Writer(tables_in_doubles), {t: f"given_{t.number}" for t in given}
        self.types = {t: np.dtype(object if t.strings else np.float64 if is_wide(t) else np.float32) for t in given}
        known = {t: writer.single(name) if is_wide(t) else name for t, name in self.given.items()}
        names = [writer.node("Identity", name) for name in writer.write_all(results, known)]
        inputs = [helper.make_tensor_value_info(name, helper.np_dtype_to_tensor_dtype(self.types[t]), None) for t, name in self.given.items()]
        self.session = session(writer.model(inputs, [onnx.ValueInfoProto(name=name) for name in names]), threads)

    def run(self, values: Mapping[Tensor, Array]) -> list[Array]:
        return list(self.session.run(None, {name: values[t].astype(self.types[t]) for t, name in self.given.items()}))
