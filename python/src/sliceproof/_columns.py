"""The names of a model's columns, as an ONNX file holds them."""

import json
from collections.abc import Mapping, Sequence
from typing import Any

KEY = "sliceproof.columns"


def write_columns(model: Any, columns: Mapping[str, Sequence[str]]) -> None:
    """Records in an ONNX ModelProto, for each of some inputs, the name of the column of each of its values."""
    entry = next((entry for entry in model.metadata_props if entry.key == KEY), None) or model.metadata_props.add(key=KEY)
    entry.value = json.dumps({name: [str(label) for label in labels] for name, labels in columns.items()}, ensure_ascii=False)
