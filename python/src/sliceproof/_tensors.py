"""Arrays as the tensors of the Open Inference Protocol, and back."""

import json
import math
import re
import sys
import warnings
from base64 import b64encode
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from itertools import groupby, islice
from typing import IO, Any, Protocol, TypeVar

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ._frames import DTYPES, Port, convert, from_frame
from ._labels import check_aligned
from ._objects import Table, as_table, by_name, read
from ._program import Refused
from ._ragged import is_ragged, ragged, rows_of

Arrays = dict[str, NDArray[Any]]
Shapes = Mapping[str, Sequence[int]]  # of the inputs whose first dimension is not the batch
T = TypeVar("T")

_DATATYPES = {dtype: datatype for datatype, dtype in DTYPES.items()}


class Frame(Protocol):
    """A table with named columns, such as a pandas DataFrame."""

    @property
    def columns(self) -> Any: ...

    def __getitem__(self, name: Any, /) -> Any: ...


Inputs = Mapping[str, ArrayLike] | Frame | NDArray[Any]

Ports = Sequence[Port]


def _port(name: str, ports: Ports) -> Port:
    for port in ports:
        if port["name"] == name:
            return port
    raise Refused(f"the model has no input {name!r}")


def _typed(name: str, values: ArrayLike, doubles: bool, ports: Callable[[], Ports]) -> NDArray[Any]:
    """Returns values as an array of one of the protocol's types."""
    array = np.asarray(values)
    # NumPy would make a string of a NaN that is in a list of strings.
    if array.dtype.kind in "UTO":
        array = np.asarray(values, object)
        if not all(isinstance(value, str) for value in array.flat):
            array, doubles = convert(name, array, _port(name, ports())), True
    if array.dtype.kind == "f":
        with np.errstate(over="ignore"):
            array = array.astype(np.float64 if doubles and array.itemsize >= 8 else np.float32, copy=False)
        if np.isinf(array).any():
            raise ValueError(f"{name}{np.argwhere(np.isinf(array))[0].tolist()} is not a finite {array.dtype}")
    if array.dtype.name not in _DATATYPES:
        raise TypeError(f"{name} is {array.dtype}, and must be a float, a string, bool, int8, uint8, int32 or int64")
    return array


def _claims(name: str, values: Any, doubles: bool, ports: Callable[[], Ports]) -> NDArray[Any]:
    """Is _typed for an input whose claims may differ in length. It calls ports only if they do, or are not in one plain array."""
    try:
        array = np.asarray(values)
        uneven = array.dtype.kind == "O" and array.ndim == 1 and any(isinstance(claim, (list, tuple, np.ndarray)) for claim in array[:1])
    except ValueError:
        uneven = True
    if uneven and "lengths" in (port := _port(name, ports())):
        return ragged(name, values, lambda positions: _typed(name, convert(name, positions, port), True, ports))
    return _typed(name, values, doubles, ports)


class _Typed(Arrays):
    """Inputs in the types that the caller's arrays suggest."""

    given: dict[str, Any]  # the values before they were rounded to those types

    def retype(self, ports: Ports) -> None:
        for port in ports:
            if port["name"] in self.given and port["datatype"] in ("FP32", "FP64") and "lengths" not in port:
                self[port["name"]] = _typed(port["name"], convert(port["name"], self.given[port["name"]], port), True, lambda: ports)


def with_shapes(attempt: Callable[[Shapes], T], arrays: Arrays, ports: Callable[[], Ports]) -> T:
    """Makes a call with each row as a batch of one. If the model takes no such tensors, it calls again with the model's shapes.

    Asking for the ports takes an import or a call to the network, so that is done only once every row has been refused."""

    def typed(shapes: Shapes) -> T:
        """Calls again with the model's types, if it takes floats and was given other numbers."""
        try:
            return attempt(shapes)
        except Refused as refusal:
            if not re.search(r'datatype is "(FP..|INT..|BOOL)", and the model takes FP', str(refusal)) or getattr(refusal, "scores", None) or not isinstance(arrays, _Typed):
                raise
            arrays.retype(ports())
        return attempt(shapes)

    try:
        return typed({})
    except Refused as refusal:
        if not re.search(r"and the model takes \[(?!1\b)|shape is \[1\], and the model takes \[1 1\]", str(refusal)) or getattr(refusal, "scores", None):
            raise
        # Only dimensions of 1 may differ, so no value changes its place.
        rows = {name: [d for d in a.shape[1:] if d != 1] for name, a in arrays.items()}
        shapes = {p["name"]: p["shape"] for p in ports() if rows.get(p["name"]) == [d for d in p["shape"] if d != 1]}
        shapes |= {p["name"]: p["shape"] for p in ports() if "lengths" in p and p["shape"][0] != 1 and p["name"] in arrays}
        if len(shapes) < len(arrays):
            raise
    return typed(shapes)


def _from_matrix(rows: NDArray[Any], ports: Ports) -> Arrays:
    """A matrix is the model's only input. One with strings has the columns x0, x1 and so on, as scikit-learn names them."""
    if len(ports) == 1 and math.prod(ports[0]["shape"]) == rows.shape[1]:
        return {ports[0]["name"]: convert(ports[0]["name"], rows, ports[0])}
    places = {f"x{i}": i for i in range(rows.shape[1])}
    if not all(port["name"] in places for port in ports):
        raise TypeError("the model takes its inputs by name, and an array has no names: give a data frame, or map each input to an array")
    return from_frame(Table(list(places), lambda label: rows[:, places[label]]), ports, False)


def check_inputs(inputs: Inputs, doubles: bool, ports: Callable[[], Ports], in_order: bool = False) -> tuple[Arrays, int]:
    """Returns the inputs in the protocol's types, and the number of claims in them. Only a data frame, a bare matrix, or an array of objects, calls ports."""
    if isinstance(inputs, np.ndarray) and inputs.ndim == 2:
        inputs, doubles = _from_matrix(inputs, ports()), True
    if (frame := as_table(inputs)) is not None:
        inputs, doubles = from_frame(frame, ports(), in_order), True  # the model's own types need no rounding
    if not isinstance(inputs, Mapping) or not inputs:
        raise TypeError('inputs must map each of the model\'s inputs to an array, as in {"claim": x}, or be a data frame')
    check_aligned(list(inputs.values()))
    arrays = _Typed()
    arrays.given = {}
    for name, given in inputs.items():
        if by_name(values := read(name, given, in_order)):
            array = _claims(name, from_frame(values, [_port(name, ports())], in_order)[name], True, ports)
        else:
            array, arrays.given[name] = _claims(name, values, doubles, ports), values
        if array.ndim == 0 or len(array) == 0:
            raise ValueError(f"{name} must have a row for each claim")
        arrays[name] = array
    counts = {len(array) for array in arrays.values()}
    if len(counts) > 1:
        raise ValueError("the inputs have different numbers of rows")
    return arrays, counts.pop()


def _data(array: NDArray[Any]) -> list[Any]:
    """Returns flat values, with None for a missing float."""
    values: list[Any] = array.ravel().tolist()
    if array.dtype.kind == "f" and np.isnan(array).any():
        return [None if math.isnan(value) else value for value in values]
    return values


def _port_of(name: str, array: NDArray[Any], shapes: Shapes) -> dict[str, Any]:
    shape = [array.shape[1] if size == -1 else size for size in shapes.get(name, [1, *array.shape[1:]])]
    return {"name": name, "shape": shape, "datatype": _DATATYPES[array.dtype.name]}


def request(arrays: Arrays, shapes: Shapes, row: int, salt: bytes) -> dict[str, Any]:
    """Returns the request file of one row."""
    inputs = [_port_of(name, a := rows_of(array, row), shapes) | {"data": _data(a)} for name, array in arrays.items()]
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
        if given is not None and (isinstance(given, (str, bytes)) or len(given) != count):
            raise ValueError(f"{name} must be a list with one for each of the {count} rows")
    # By position, since a pandas Series would look a row's number up among its labels.
    return [""] * count if ids is None else [check_id(given) for given in ids], [b""] * count if salts is None else list(salts)


def write_requests(
    file: IO[str], arrays: Arrays, shapes: Shapes, count: int, ids: Sequence[str | int] | None, salts: Sequence[bytes] | None
) -> None:
    """Writes a line for each row of what check_inputs returned."""
    for row, (id, salt) in enumerate(zip(*_labels(count, ids, salts), strict=True)):
        print(json.dumps(({"id": id} if id else {}) | request(arrays, shapes, row, salt)), file=file)


def write_pages(
    file: IO[str], arrays: Arrays, shapes: Shapes, count: int, ids: Sequence[str | int] | None, salts: Sequence[bytes] | None
) -> None:
    """Is write_requests for a job. A line has many rows, whose numbers are not spelled out (cmd/sliceproof/arrays.go)."""
    names, salt_list = _labels(count, ids, salts)
    step = 1 if any(map(is_ragged, arrays.values())) else 1 + 2**15 // (1 + sum(a[:1].size for a in arrays.values()))
    for start in range(0, count, step):
        rows = slice(start, start + step)
        inputs = [
            _port_of(name, a, shapes)
            | ({"text": _data(a)} if a.dtype.kind == "O" else {"numbers": b64encode(a.astype("<f8").tobytes()).decode()})
            for name, a in ((name, rows_of(array, start, step)) for name, array in arrays.items())
        ]
        page = {"ids": names[rows], "salts": [b64encode(salt).decode() for salt in salt_list[rows]], "inputs": inputs}
        print(json.dumps(page), file=file)
