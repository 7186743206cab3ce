"""Arrays as the tensors of the Open Inference Protocol, and back."""

import json
import math
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import IO, Any, Protocol

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ._program import Refused

Arrays = dict[str, NDArray[Any]]

_DTYPES = {
    "FP32": "float32",
    "FP64": "float64",
    "INT8": "int8",
    "UINT8": "uint8",
    "INT32": "int32",
    "INT64": "int64",
    "BOOL": "bool",
    "BYTES": "object",
}
_DATATYPES = {dtype: datatype for datatype, dtype in _DTYPES.items()}


class Frame(Protocol):
    """A table with named columns, such as a pandas DataFrame."""

    @property
    def columns(self) -> Any: ...

    def __getitem__(self, name: Any, /) -> Any: ...


Inputs = Mapping[str, ArrayLike] | Frame

FRAME_ADVICE = (
    "Each column of a data frame is taken for one input, so give only the model's columns. "
    'If one input holds them all, give {"its name": frame[columns].astype("float32")}'
)


def _typed(name: str, values: ArrayLike, doubles: bool) -> NDArray[Any]:
    """Returns values as an array of one of the protocol's types."""
    array = np.asarray(values)
    # NumPy would make a string of a NaN that is in a list of strings.
    if array.dtype.kind in "UTO":
        array = np.asarray(values, object)
        for index, value in np.ndenumerate(array):
            if not isinstance(value, str):
                raise TypeError(f"{name}{list(index)} is {value!r}, and must be a string: only a float can be missing")
    if array.dtype.kind == "f":
        with np.errstate(over="ignore"):
            array = array.astype(np.float64 if doubles and array.itemsize >= 8 else np.float32, copy=False)
        if np.isinf(array).any():
            raise ValueError(f"{name}{np.argwhere(np.isinf(array))[0].tolist()} is not a finite {array.dtype}")
    if array.dtype.name not in _DATATYPES:
        raise TypeError(f"{name} is {array.dtype}, and must be a float, a string, bool, int8, uint8, int32 or int64")
    return array


def check_inputs(inputs: Inputs, doubles: bool) -> tuple[Arrays, int]:
    """Returns the inputs in the protocol's types, and the number of claims in them."""
    if hasattr(inputs, "columns"):  # skl2onnx makes an input of each column
        inputs = {str(name): np.asarray(inputs[name]).reshape(-1, 1) for name in inputs.columns}
    if not isinstance(inputs, Mapping) or not inputs:
        raise TypeError('inputs must map each of the model\'s inputs to an array, as in {"claim": x}, or be a data frame')
    arrays: Arrays = {}
    for name, values in inputs.items():
        array = _typed(name, values, doubles)
        if array.ndim == 0 or len(array) == 0:
            raise ValueError(f"{name} must have a row for each claim")
        arrays[name] = array
    counts = {len(array) for array in arrays.values()}
    if len(counts) > 1:
        raise ValueError("the inputs have different numbers of rows")
    return arrays, counts.pop()


@contextmanager
def explaining_frames(inputs: Inputs | None) -> Iterator[None]:
    """Adds advice to the refusal of a data frame whose columns are not the model's inputs."""
    try:
        yield
    except Refused as error:
        if hasattr(inputs, "columns") and "the model has no input" in str(error):
            error.args = (f"{error}. {FRAME_ADVICE}",)
        raise


def _data(array: NDArray[Any]) -> list[Any]:
    """Returns flat values, with None for a missing float."""
    values: list[Any] = array.ravel().tolist()
    if array.dtype.kind == "f" and np.isnan(array).any():
        return [None if math.isnan(value) else value for value in values]
    return values


def request(arrays: Arrays, row: int, salt: bytes) -> dict[str, Any]:
    """Returns the request file of one row."""
    inputs = [
        {"name": name, "shape": [1, *a.shape[1:]], "datatype": _DATATYPES[a.dtype.name], "data": _data(a[row : row + 1])}
        for name, a in arrays.items()
    ]
    return {"inputs": inputs, "parameters": {"salt": salt.hex()}}


def from_tensors(tensors: Sequence[Mapping[str, Any]]) -> Arrays:
    return {t["name"]: np.array(t["data"], _DTYPES[t["datatype"]]).reshape(t["shape"]) for t in tensors}


def stack(results: Sequence[Sequence[Mapping[str, Any]]]) -> Arrays:
    """Returns the outputs of several requests, with a row for each."""
    rows = [from_tensors(tensors) for tensors in results]
    return {name: np.concatenate([row[name] for row in rows]) for name in (rows[0] if rows else ())}


def to_tensors(arrays: Arrays) -> list[dict[str, Any]]:
    """Returns one request's tensors, whatever their first dimension."""
    return [
        {"name": name, "shape": a.shape or [1], "datatype": _DATATYPES[a.dtype.name], "data": _data(a)}
        for name, a in arrays.items()
    ]


def check_id(given: str | int) -> str:
    # Not str(given) for anything at all: a missing value would become the ID "nan".
    if not isinstance(given, (str, int, np.integer)):
        raise TypeError(f"ids must be strings or integers, and one is {given!r}")
    if given == "":
        raise ValueError("an ID can't be empty")
    return str(given)


def write_requests(
    file: IO[str], inputs: Inputs, doubles: bool, ids: Sequence[str | int] | None, salts: Sequence[bytes] | None
) -> int:
    arrays, count = check_inputs(inputs, doubles)
    for name, given in {"ids": ids, "salts": salts}.items():
        if given is not None and (isinstance(given, (str, bytes)) or len(given) != count):
            raise ValueError(f"{name} must be a list with one for each of the {count} rows")
    # By position, since a pandas Series would look a row's number up among its labels.
    names: list[dict[str, Any]] = [{}] * count if ids is None else [{"id": check_id(given)} for given in ids]
    salt_list = [b""] * count if salts is None else list(salts)
    for row in range(count):
        print(json.dumps(names[row] | request(arrays, row, salt_list[row])), file=file)
    return count
