"""The names of a model's columns, which tables are matched by. They come from the caller, from the file, or from a data frame."""

import json
import math
from collections import Counter
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import onnx

from .._categories import resolved
from .._frames import _find, _fold
from .._objects import as_table, read

Columns = Sequence[str] | Mapping[str, Sequence[str]]


def named_samples(samples: Any, values: Sequence[onnx.ValueInfoProto], in_file: str | None, given: Columns | None) -> tuple[dict[str, Any], dict[str, list[str]]]:
    """Returns the samples of each input, and the names of some inputs' values. A frame's columns are put in the order of the names."""
    inputs = [value.name for value in values]
    if given is not None and not isinstance(given, Mapping):
        if isinstance(given, str) or len(inputs) != 1:
            raise ValueError("columns must be a list of names for the only input, or map each input's name to such a list")
        given = {inputs[0]: given}
    names = {name: [str(label) for label in labels] for name, labels in (json.loads(in_file or "{}") | dict(given or {})).items()}
    _check_places(json.loads(in_file or "{}"), names, inputs)
    samples = as_table(samples) or samples
    is_frame, arrays = hasattr(samples, "columns"), {}
    own = _find(list(samples.columns), inputs) if is_frame else {name: name for name in inputs if name in samples}
    for name, value in zip(inputs, values, strict=True):
        width = math.prod(d.dim_value for d in value.type.tensor_type.shape.dim[1:])
        if name in own and (own[name] == name or width == 1):
            rows = read(name, samples[own[name]], True)
        elif is_frame and (len(inputs) == 1 or name in names):
            rows = samples
        else:
            continue
        # pandas numbers the columns of a frame that was given no names.
        if hasattr(rows, "columns") and not all(isinstance(label, (int, np.integer)) for label in rows.columns):
            spare = _find(list(rows.columns), ["id"]).values() if len(rows.columns) == width + 1 else []
            wanted = names.setdefault(name, [str(label) for label in rows.columns if label not in spare])
            labels = _find(list(dict.fromkeys(rows.columns)), wanted)
            if missing := [label for label in wanted if label not in labels]:
                raise ValueError(f"the data frame has no column {missing[0]!r}, which is one of the names of {name!r}")
            rows = rows[[labels[label] for label in wanted]]
        arrays[name] = rows
    return arrays, names


def without_categories(samples: Mapping[str, Any], model: onnx.ModelProto) -> dict[str, Any]:
    """Takes a categorical column's values if the model has an encoder of numbers. The card then decides for each column of a request."""
    keys = {"cats_int64s", "keys_int64s", "keys_floats", "keys_tensor"}
    has_encoder = any(attribute.name in keys for node in model.graph.node for attribute in node.attribute)
    return {name: resolved(np.asarray(rows), [has_encoder]) for name, rows in samples.items()}


def _check_places(own: Mapping[str, Sequence[str]], names: Mapping[str, Sequence[str]], inputs: Sequence[str]) -> None:
    """No name that the model has may go to another value."""
    places = {(_fold(str(label)), name, i) for name in inputs for i, label in enumerate(own.get(name, [name] * (len(names.get(name, [])) == 1)))}
    known = {label for label, _, _ in places}
    for name, labels in names.items():
        for i, label in enumerate(labels):
            if _fold(label) in known and (_fold(label), name, i) not in places:
                raise ValueError(f"value {i + 1} of {name!r} would get the column {label!r}, which is another's name: give the names in the model's order")


def check_names(names: Mapping[str, Sequence[str]], widths: Mapping[str, int]) -> None:
    for name, labels in names.items():
        if name not in widths:
            raise ValueError(f"columns names the values of {name!r}, and the model's inputs are {list(widths)}")
        if len(labels) != widths[name]:
            raise ValueError(f"the input {name!r} has {widths[name]} values, and there are {len(labels)} names for them")
    for label, count in Counter(label for labels in names.values() for label in labels).items():
        if count > 1:
            raise ValueError(f"{count} columns have the name {label!r}")
