"""Arrays as the tensors of the Open Inference Protocol, and back."""

import json
import math
import sys
import warnings
from base64 import b64encode
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import groupby, islice
from typing import IO, Any, Protocol

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ._frames import DTYPES, Port
from ._ragged import is_ragged, rows_of

Arrays = dict[str, NDArray[Any]]

_DATATYPES = {dtype: datatype for datatype, dtype in DTYPES.items()}


class Frame(Protocol):
    """A table with named columns, such as a pandas DataFrame."""

    @property
    def columns(self) -> Any: ...

    def __getitem__(self, name: Any, /) -> Any: ...


Inputs = Mapping[str, ArrayLike] | Frame | NDArray[Any]

Ports = Sequence[Port]


def _data(array: NDArray[Any]) -> list[Any]:
    """Returns flat values, with None for a missing float."""
    values: list[Any] = array.ravel().tolist()
    if array.dtype.kind == "f" and np.isnan(array).any():
        return [None if math.isnan(value) else value for value in values]
    return values


def _port_of(name: str, rows: NDArray[Any]) -> dict[str, Any]:
    return {"name": name, "shape": rows.shape[1:], "datatype": _DATATYPES[rows.dtype.name]}


def request(arrays: Arrays, row: int, salt: bytes) -> dict[str, Any]:
    """Returns the request file of one row."""
    inputs = [_port_of(name, a := rows_of(array, row)) | {"data": _data(a)} for name, array in arrays.items()]
    return {"inputs": inputs, "parameters": {"salt": salt.hex()}}


def from_tensors(tensors: Sequence[Mapping[str, Any]]) -> Arrays:
    return {t["name"]: np.array(t["data"], DTYPES[t["datatype"]]).reshape(t["shape"]) for t in tensors}


def stack(results: Iterable[Sequence[Mapping[str, Any]]]) -> Arrays:
    """Returns the outputs of several requests, with a row for each. A first dimension of 1 becomes that of the rows.

    Results of two versions may not fit in one array. That output is then an array of objects, with None where a row lacks it.
    """
    blocks = list(_blocks(results))
    outputs: Arrays = {}
    for name in dict.fromkeys(name for _, block in blocks for name in block):
        arrays = [block[name] for _, block in blocks if name in block]
        if len(arrays) == len(blocks) and len({(a.shape[1:], a.dtype.kind) for a in arrays}) == 1:
            outputs[name] = np.concatenate(arrays)
            continue
        warnings.warn(f"the versions that gave these results differ in the output {name!r}, which is an array of objects", stacklevel=3)
        outputs[name] = np.fromiter((value for rows, block in blocks for value in block.get(name, [None] * rows)), object)
    return outputs


def _blocks(results: Iterable[Sequence[Mapping[str, Any]]]) -> Iterator[tuple[int, Arrays]]:
    """Yields the count and the outputs of some consecutive results whose outputs are alike. So few results are held at once."""
    for _, alike in groupby(results, lambda tensors: [(t["name"], t["datatype"], t["shape"]) for t in tensors]):
        while rows := list(islice(alike, 256)):
            shapes = [t["shape"][1:] if t["shape"][:1] == [1] else t["shape"] for t in rows[0]]
            tensors = [{**t, "shape": [len(rows), *shapes[i]], "data": [row[i]["data"] for row in rows]} for i, t in enumerate(rows[0])]
            yield len(rows), from_tensors(tensors)


def to_tensors(arrays: Arrays) -> list[dict[str, Any]]:
    """Returns one request's tensors, whatever their first dimension."""
    return [
        {"name": name, "shape": a.shape or [1], "datatype": _DATATYPES[a.dtype.name], "data": _data(a)}
        for name, a in arrays.items()
    ]


def top_reasons(result: Mapping[str, Any]) -> dict[str, float]:
    return {sys.intern(reason["name"]): float(reason["share"]) for reason in result.get("top_reasons", ())}


def warn_if_saturated(subject: str, lists: Iterable[Sequence[Mapping[str, Any]]], stacklevel: int, see: str = "") -> None:
    """Warns if any claim's list has a value that the model was not made for, and names the first unknown category."""
    values = [value for listed in lists for value in listed]
    if not values:
        return
    detail = "which were clamped or have no result"
    if unknown := next((value for value in values if value.get("unknown")), None):
        detail = f"such as an unknown category in {unknown.get('column', unknown['input'])!r}"
        detail += f", which is near {unknown['near']!r}" if "near" in unknown else ""
    warnings.warn(f"{subject} values outside the model's range, {detail}{see}", stacklevel=stacklevel + 1)


def check_id(given: str | int) -> str:
    # Not str(given) for anything at all: a missing value would become the ID "nan".
    if not isinstance(given, (str, int, np.integer)):
        raise TypeError(f"ids must be strings or integers, and one is {given!r}")
    if given == "":
        raise ValueError("an ID can't be empty")
    return str(given)


def _labels(count: int, ids: Sequence[str | int] | None, salts: Sequence[bytes] | None) -> tuple[list[str], list[bytes]]:
    """Returns an ID and a salt for each row, which are empty if none were given."""
    for name, given in {"ids": ids, "salts": salts}.items():
        if isinstance(given, (set, frozenset, Mapping)) or len(getattr(given, "shape", ())) > 1:
            raise TypeError(f"{name} must be a list or one column, in the rows' order, and not a {type(given).__name__}")
        if given is not None and (isinstance(given, (str, bytes)) or len(given) != count):
            raise ValueError(f"{name} must be a list with one for each of the {count} rows")
    # By position, since a pandas Series would look a row's number up among its labels.
    return [""] * count if ids is None else [check_id(given) for given in ids], [b""] * count if salts is None else list(salts)


def write_requests(
    file: IO[str], arrays: Arrays, count: int, ids: Sequence[str | int] | None, salts: Sequence[bytes] | None
) -> None:
    """Writes a line for each row of what check_inputs returned."""
    for row, (id, salt) in enumerate(zip(*_labels(count, ids, salts), strict=True)):
        print(json.dumps(({"id": id} if id else {}) | request(arrays, row, salt)), file=file)


def write_pages(
    file: IO[str], arrays: Arrays, count: int, ids: Sequence[str | int] | None, salts: Sequence[bytes] | None
) -> None:
    """Is write_requests for a job. A line has many rows, whose numbers are not spelled out (cmd/sliceproof/arrays.go)."""
    names, salt_list = _labels(count, ids, salts)
    step = 1 if any(map(is_ragged, arrays.values())) else 1 + 2**15 // (1 + sum(a[:1].size for a in arrays.values()))
    for start in range(0, count, step):
        rows = slice(start, start + step)
        inputs = [
            _port_of(name, a)
            | ({"text": _data(a)} if a.dtype.kind == "O" else {"numbers": b64encode(a.astype("<f8").tobytes()).decode()})
            for name, a in ((name, rows_of(array, start, step)) for name, array in arrays.items())
        ]
        page = {"ids": names[rows], "salts": [b64encode(salt).decode() for salt in salt_list[rows]], "inputs": inputs}
        print(json.dumps(page), file=file)
