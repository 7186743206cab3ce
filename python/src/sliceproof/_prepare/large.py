"""Models over protobuf's limit of 2 GiB. Python can hold such a message, but can't turn it into bytes.

So whatever needs the bytes gets the model's outline, in which each large initializer only says where it is in a file of data.
"""

import hashlib
import math
import os
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import onnx
from onnx import TensorProto, helper, inliner

from .graph import Unsupported

_MOST_BYTES = 2**31 - 2**26  # of the initializers of one file, which leaves room for its nodes
_LEAST_APART = 128 << 10
_PAGE = 4096  # aligns the tensors, so that a runtime can map them


def _bytes(t: TensorProto) -> int:
    """Is at least the size of a tensor's raw data, which is not copied to find that."""
    return math.prod(t.dims) * helper.tensor_dtype_to_np_dtype(t.data_type).itemsize if t.HasField("raw_data") else 0


def is_large(model: onnx.ModelProto) -> bool:
    return sum(map(_bytes, model.graph.initializer)) > _MOST_BYTES


def with_constants(model: onnx.ModelProto, constants: Iterable[TensorProto]) -> onnx.ModelProto:
    """Adds initializers one at a time. The helpers of onnx would copy a whole graph as bytes."""
    for t in constants:
        model.graph.initializer.append(t)
    return model


def _copy_but(source: Any, field: str, to: Any) -> None:
    for described, value in source.ListFields():
        if described.name == field:
            continue
        if isinstance(value, (bytes, str, int, float)):
            setattr(to, described.name, value)
        else:
            getattr(to, described.name).MergeFrom(value)


def _outline(model: onnx.ModelProto) -> onnx.ModelProto:
    outline = onnx.ModelProto()
    _copy_but(model, "graph", outline)
    _copy_but(model.graph, "initializer", outline.graph)
    for t in model.graph.initializer:
        is_apart = _bytes(t) >= _LEAST_APART
        outline.graph.initializer.append(TensorProto(name=t.name, dims=t.dims, data_type=t.data_type, data_location=TensorProto.EXTERNAL) if is_apart else t)
    return outline


def _apart(outline: onnx.ModelProto, model: onnx.ModelProto) -> Iterator[tuple[TensorProto, bytes]]:
    whole = {t.name: t for t in model.graph.initializer}
    return ((t, whole[t.name].raw_data) for t in outline.graph.initializer if t.data_location == TensorProto.EXTERNAL)


def _data_of(path: Path) -> Path:
    """Is the name that model exact gives too."""
    return path.with_name(path.name + ".data")


def save(model: onnx.ModelProto, path: Path) -> None:
    """Writes one file if the model fits in one, and otherwise a file of data beside it. The model stays as it is."""
    data = _data_of(path)
    data.unlink(missing_ok=True)
    if is_large(model):
        whole, model = model, _outline(model)
        checksum = hashlib.sha1(usedforsecurity=False)  # by which the program knows another model's data
        with data.open("wb") as file:
            for t, raw in _apart(model, whole):
                for key, value in (("location", data.name), ("offset", file.tell()), ("length", len(raw))):
                    t.external_data.add(key=key, value=str(value))
                for part in raw, bytes(-len(raw) % _PAGE):
                    file.write(part)
                    checksum.update(part)
        for t in model.graph.initializer:
            if t.external_data:
                t.external_data.add(key="checksum", value=checksum.hexdigest())
    path.write_bytes(model.SerializeToString())


def _has_data(path: Path) -> bool:
    """Tells whether there is a model that keeps weights in the file of data which is named for it."""
    data = _data_of(path)
    if not (path.exists() and data.exists()):
        return False
    tensors = onnx.load(path, load_external_data=False).graph.initializer
    return any(entry.key == "location" and entry.value == data.name for t in tensors for entry in t.external_data)


def move(draft: Path, out: Path) -> None:
    """Moves a saved model to another folder, under the same name. An exact form that fits in one file has taken its data back in."""
    if _has_data(draft):
        data = _data_of(out)
        if data.exists() and not _has_data(out):  # A model that is renamed keeps the name of its data.
            raise Unsupported(f"its weights would go in {data}, which may hold another model's: remove that, or give out another name")
        os.replace(_data_of(draft), data)
    os.replace(draft, out)


def inlined(model: onnx.ModelProto) -> onnx.ModelProto:
    """Returns a model that calls no local function."""
    if not model.functions:
        return model
    result = inliner.inline_local_functions(_outline(model))
    for t, raw in _apart(result, model):
        t.raw_data = raw
        t.ClearField("data_location")
    return result


def value_info(model: onnx.ModelProto) -> list[onnx.ValueInfoProto]:
    """Returns the types and shapes that ONNX infers."""
    return list(onnx.shape_inference.infer_shapes(_outline(model)).graph.value_info)
