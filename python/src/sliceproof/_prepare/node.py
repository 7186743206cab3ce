"""One node of the file that is being converted."""

from collections.abc import Callable, Iterator, Sequence
from typing import Any

import numpy as np
import onnx
from onnx import helper, numpy_helper

from .graph import Array, Tensor, Unsupported, Value, elementwise
from .writer import session


class Runtime:
    """Runs single nodes in ONNX Runtime, under the file's opsets."""

    def __init__(self, model: onnx.ModelProto) -> None:
        self.opsets = {o.domain if o.domain != "ai.onnx" else "": o.version for o in model.opset_import}
        self.opsets[""] = max(self.opsets.get("", 21), 7)  # ONNX Runtime has no kernels for earlier ones
        self._sessions: dict[bytes, Any] = {}

    def run(self, proto: onnx.NodeProto, inputs: Sequence[Array | None]) -> list[Array]:
        feeds = {f"x{i}": np.array(x, order="C") for i, x in enumerate(inputs) if x is not None}
        outputs = [f"y{i}" for i in range(len(proto.output))]
        node = helper.make_node(
            proto.op_type, [f"x{i}" * (x is not None) for i, x in enumerate(inputs)], outputs, domain=proto.domain
        )
        node.attribute.extend(proto.attribute)
        declared = [
            helper.make_tensor_value_info(name, helper.np_dtype_to_tensor_dtype(x.dtype), None)
            for name, x in feeds.items()
        ]
        graph = helper.make_graph([node], "node", declared, [onnx.ValueInfoProto(name=name) for name in outputs])
        key = graph.SerializeToString()
        try:
            if key not in self._sessions:
                opsets = [helper.make_opsetid(domain, version) for domain, version in self.opsets.items()]
                self._sessions[key] = session(helper.make_model(graph, opset_imports=opsets, ir_version=10), threads=1)
            return [np.asarray(y) for y in self._sessions[key].run(None, feeds)]
        except Exception as error:  # ONNX Runtime's errors have no other class in common
            raise Unsupported(f"ONNX Runtime can't run it ({str(error).strip()[:300]})") from None


class _Inputs(list[Any]):
    """A node's inputs, which know whether anything has looked at them."""

    def __init__(self, values: Sequence[Any]) -> None:
        super().__init__(values)
        self.unread = {i for i, x in enumerate(values) if x is not None}

    def __getitem__(self, i: Any) -> Any:
        places = range(len(self))[i]
        self.unread.difference_update(places if isinstance(places, range) else [places])
        return super().__getitem__(i)

    def __iter__(self) -> Iterator[Any]:
        return (self[i] for i in range(len(self)))


class Node:
    def __init__(self, proto: onnx.NodeProto, inputs: Sequence[tuple[Any, np.dtype[Any]]], runtime: Runtime) -> None:
        self.proto, self.op, self.runtime, self.opset = proto, proto.op_type, runtime, runtime.opsets[""]
        self.inputs: list[Any] = [value for value, _ in inputs]
        self.types = [dtype for _, dtype in inputs]
        self._attributes = {a.name: plain(a) for a in proto.attribute}
        self._unread = dict(self._attributes)
        self.required: list[tuple[Value, str]] = []  # what must be 1 for ONNX Runtime to take a request, and the fault otherwise

    def watch_inputs(self) -> None:
        """Is called just before an operator converts the node."""
        self.inputs = _Inputs(self.inputs)

    def unread_inputs(self) -> list[int]:
        return sorted(self.inputs.unread) if isinstance(self.inputs, _Inputs) else []

    def unread_attributes(self) -> dict[str, Any]:
        return self._unread

    @property
    def attributes(self) -> dict[str, Any]:
        self._unread = {}
        return self._attributes

    @property
    def x(self) -> Any:
        return self.inputs[0]

    def get(self, name: str, default: Any = None) -> Any:
        self._unread.pop(name, None)
        return self._attributes.get(name, default)

    def input(self, i: int, default: Any = None) -> Any:
        return self.inputs[i] if i < len(self.inputs) and self.inputs[i] is not None else default

    def constant(self, i: int, default: Any = None) -> Any:
        if isinstance(self.input(i), Tensor):
            raise Unsupported(f"its input {i + 1} must not depend on the request")
        return self.input(i, default)

    def setting(self, name: str, i: int, default: Any = None) -> Any:
        """Returns what older opsets give as an attribute, and newer ones as an input."""
        return self.get(name, self.constant(i, default))

    def not_negative(self, x: Value, what: str = "index") -> Value:
        """Notes that ONNX Runtime refuses a negative x, which a table would count from its end. It returns x."""
        source = x.source if isinstance(x, Tensor) and x.op == "Reshape" else x
        if isinstance(source, Tensor) and source.op != "ArgMax":
            self.required.append((elementwise("Less", -1, x), f"is given a negative {what}"))
        return x

    def evaluate(self, first: Array | None = None) -> list[Array]:
        """Runs the node with zeros or another array for its first input. The others must be constants."""
        for i in range(1, len(self.inputs)):
            self.constant(i)
        return self.on_zeros(first)

    def on_zeros(self, first: Array | None = None) -> list[Array]:
        """Runs the node with zeros for what depends on the request, and perhaps with another first input."""
        self._unread = {}
        if self.op == "Constant" and "value" in self.attributes:
            return [self.get("value")]
        if self.op == "Identity" and first is None and not isinstance(self.x, Tensor):
            return [self.x]
        inputs = [
            np.full(x.shape, "" if dtype == object else 0, dtype)
            if isinstance(x, Tensor)
            else None
            if x is None
            else x.astype(dtype, copy=False)
            for x, dtype in zip(self.inputs, self.types)
        ]
        return self.runtime.run(self.proto, inputs if first is None else [first, *inputs[1:]])

    def definition(self) -> onnx.FunctionProto | None:
        """Returns the operator as a function of simpler ones, with this node's attributes, if ONNX defines it so."""
        if self.proto.domain not in ("", "ai.onnx") or not onnx.defs.has(self.op):
            return None
        if any(isinstance(x, list) for x in self.inputs):  # a sequence, which only a few operators of prepare's take
            return None
        schema: Any = onnx.defs.get_schema(self.op, self.opset)
        function = onnx.FunctionProto()
        if schema.has_context_dependent_function:
            types = [
                onnx.TypeProto()
                if x is None
                else helper.make_tensor_type_proto(helper.np_dtype_to_tensor_dtype(dtype), x.shape)
                for x, dtype in zip(self.inputs, self.types)
            ]
            function.ParseFromString(
                schema.get_context_dependent_function(
                    self.proto.SerializeToString(), [t.SerializeToString() for t in types]
                )
            )
        elif schema.has_function:
            function.CopyFrom(schema.function_body)
        given = {name: a.default_value for name, a in schema.attributes.items()} | {
            a.name: a for a in self.proto.attribute
        }
        for node in function.node:
            for attribute in [a for a in node.attribute if a.ref_attr_name]:
                name = attribute.name
                attribute.CopyFrom(given[attribute.ref_attr_name])
                attribute.name = name
                if not attribute.type:  # It was left out and has no default, and would be read as 0.
                    node.attribute.remove(attribute)
        return function if function.node else None


def plain(attribute: onnx.AttributeProto) -> Any:
    return _plain(helper.get_attribute_value(attribute))


def _plain(value: Any) -> Any:
    if isinstance(value, onnx.TensorProto):
        return numpy_helper.to_array(value)
    if isinstance(value, list):
        return [_plain(item) for item in value]
    return value.decode() if isinstance(value, bytes) else value


# An operator returns its node's value, or a tuple of them.
Operator = Callable[[Node], Any]
