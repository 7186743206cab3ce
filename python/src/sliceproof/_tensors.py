"""Arrays as the tensors of the Open Inference Protocol, and back."""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

Arrays = dict[str, NDArray[Any]]

_DTYPES = {"FP32": "float32", "INT8": "int8", "UINT8": "uint8", "INT64": "int64"}
_DATATYPES = {dtype: datatype for datatype, dtype in _DTYPES.items()}


def check_inputs(inputs: Mapping[str, ArrayLike]) -> tuple[Arrays, int]:
    """Returns the inputs in the protocol's types, and the number of claims in them."""
    if not isinstance(inputs, Mapping) or not inputs:
        raise TypeError('inputs must map each of the model\'s inputs to an array, as in {"claim": x}')
    arrays: Arrays = {}
    for name, values in inputs.items():
        array = np.asarray(values)
        if array.dtype.kind == "f":
            with np.errstate(over="ignore"):
                array = array.astype(np.float32, copy=False)
            if not np.isfinite(array).all():
                raise ValueError(f"{name}{np.argwhere(~np.isfinite(array))[0].tolist()} is not a finite float32")
        if array.dtype.name not in _DATATYPES:
            raise TypeError(f"{name} is {array.dtype}, and must be a float, int8, uint8 or int64")
        if array.ndim == 0 or len(array) == 0:
            raise ValueError(f"{name} must have a row for each claim")
        arrays[name] = array
    counts = {len(array) for array in arrays.values()}
    if len(counts) > 1:
        raise ValueError("the inputs have different numbers of rows")
    return arrays, counts.pop()


def request(arrays: Arrays, row: int, salt: bytes) -> dict[str, Any]:
    """Returns the request file of one row."""
    inputs = [
        {"name": name, "shape": [1, *a.shape[1:]], "datatype": _DATATYPES[a.dtype.name], "data": a[row].ravel().tolist()}
        for name, a in arrays.items()
    ]
    return {"inputs": inputs, "parameters": {"salt": salt.hex()}}


def from_tensors(tensors: Sequence[Mapping[str, Any]]) -> Arrays:
    return {t["name"]: np.array(t["data"], _DTYPES[t["datatype"]]).reshape(t["shape"]) for t in tensors}
