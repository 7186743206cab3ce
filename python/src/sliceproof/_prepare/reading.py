"""Holding prepare to the whole of each node: whatever an operator's code passes over could change the model's meaning."""

from typing import Any

import onnx
from onnx import TensorProto

from .graph import Unsupported
from .node import Node, plain

# The latest opset of each domain whose operators were compared with this package.
_STUDIED = {"": 29, "ai.onnx.ml": 5, "com.microsoft": 1}
# These follow from other parts of their node, or concern only training, an output that is refused, or a type that is refused.
_HARMLESS = {
    "default_float", "default_int64", "default_string", "dtype", "hidden_size", "mask_index_type", "momentum", "multi_class", "nodes_hitrates",
    "nodes_hitrates_as_tensor", "qk_matmul_output_mode", "ratio", "round_mode", "saturate", "seed", "spatial", "targets",
}  # fmt: skip
_PRECISIONS = {"precision", "softmax_precision", "stash_type"}


def check_version(node: Node) -> None:
    domain = _domain(node)
    if domain not in _STUDIED:
        raise Unsupported(f"prepare doesn't know its domain, {domain}")
    if (schema := _schema(node)) and schema.since_version > _STUDIED[domain]:
        raise Unsupported(f"its version is newer than prepare knows: export the model with opset {_STUDIED[domain]} or an earlier one")


def check_all_read(node: Node) -> None:
    """Is called once an operator has converted the node."""
    schema = _schema(node)
    for name, value in node.unread_attributes().items():
        default = schema.attributes[name].default_value if schema and name in schema.attributes else None
        is_default = value == plain(default) if default and default.type else not schema and value == 0
        if not (name in _HARMLESS or is_default is True or name in _PRECISIONS and value in (TensorProto.FLOAT, TensorProto.DOUBLE)):
            raise Unsupported(f"prepare doesn't follow its attribute {name}")
    for i in node.unread_inputs():
        raise Unsupported(f"prepare doesn't follow its input {i + 1}")


def _domain(node: Node) -> str:
    return "" if node.proto.domain == "ai.onnx" else str(node.proto.domain)


def _schema(node: Node) -> Any:
    domain = _domain(node)
    try:
        return onnx.defs.get_schema(node.op, node.runtime.opsets.get(domain, 1), domain)
    except onnx.defs.SchemaError:  # as for ONNX Runtime's own operators
        return None
