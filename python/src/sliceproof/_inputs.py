"""A caller's claims as requests. Their types and shapes come from the model's card, so the same claims always give the same requests."""

import math
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._frames import Port, convert, from_frame
from ._labels import check_aligned
from ._objects import Table, as_table, by_name, read
from ._program import Refused
from ._ragged import is_ragged, of_claims, ragged
from ._tensors import Arrays, Inputs, Ports


def check_inputs(inputs: Inputs, ports: Ports, in_order: bool = False) -> tuple[Arrays, int]:
    """Returns the inputs, in which each row is one request's tensor, and the number of claims in them."""
    if isinstance(inputs, np.ndarray) and inputs.ndim == 2:
        converted = _from_matrix(inputs, ports)
    elif (frame := as_table(inputs)) is not None:
        converted = from_frame(frame, ports, in_order)
    elif isinstance(inputs, Mapping) and inputs:
        check_aligned(list(inputs.values()))
        converted = {name: _converted(read(name, given, in_order), _port(name, ports), in_order) for name, given in inputs.items()}
    else:
        raise TypeError('inputs must map each of the model\'s inputs to an array, as in {"claim": x}, or be a data frame')
    arrays = {}
    for name, array in converted.items():
        if array.ndim == 0 or len(array) == 0:
            raise ValueError(f"{name} must have a row for each claim")
        port = _port(name, ports)
        if is_ragged(array):
            arrays[name] = of_claims([_finite(f"{name}[{row}]", claim).reshape(_shape(port, claim.shape)) for row, claim in enumerate(array)])
        else:
            arrays[name] = _finite(name, array).reshape(len(array), *_shape(port, array.shape[1:]))
    if len(counts := {len(array) for array in arrays.values()}) > 1:
        raise ValueError("the inputs have different numbers of rows")
    return arrays, counts.pop()


def _port(name: str, ports: Ports) -> Port:
    for port in ports:
        if port["name"] == name:
            return port
    raise Refused(f"the model has no input {name!r}")


def _from_matrix(rows: NDArray[Any], ports: Ports) -> Arrays:
    """A matrix is the model's only input. One with strings has the columns x0, x1 and so on, as scikit-learn names them."""
    if len(ports) == 1 and math.prod(ports[0]["shape"]) == rows.shape[1]:
        name = ports[0]["name"]
        return {name: convert(name, read(name, rows, False), ports[0])}
    places = {f"x{i}": i for i in range(rows.shape[1])}
    if not all(port["name"] in places for port in ports):
        raise TypeError("the model takes its inputs by name, and an array has no names: give a data frame, or map each input to an array")
    return from_frame(Table(list(places), lambda label: read(label, rows[:, places[label]], False)), ports, False)


def _converted(values: Any, port: Port, in_order: bool) -> NDArray[Any]:
    """Is given what read returned."""
    name = port["name"]
    if by_name(values):
        return from_frame(values, [port], in_order)[name]
    if "lengths" not in port or isinstance(values, np.ndarray) and values.dtype != object:
        return convert(name, values, port)
    return ragged(name, values[values.columns[0]] if isinstance(values, Table) else values, lambda positions: convert(name, positions, port))


def _finite(what: str, array: NDArray[Any]) -> NDArray[Any]:
    if array.dtype.kind == "f" and np.isinf(array).any():
        raise ValueError(f"{what}{np.argwhere(np.isinf(array))[0].tolist()} is not a finite {array.dtype}")
    return array


def _shape(port: Port, claim: tuple[int, ...]) -> list[int]:
    """Returns the model's shape if a claim's differs only in dimensions of 1, so that no value changes its place.

    Any other claim is a batch of one, which the program takes or refuses. A claim that varies has its length first."""
    shape, fixed = list(port["shape"]), claim
    if "lengths" in port and claim:
        shape, fixed = [claim[0] if size == -1 else size for size in shape], claim[1:]
    if [size for size in fixed if size != 1] == [size for size in port["shape"] if abs(size) != 1] and -1 not in shape:
        return shape
    return [1, *claim]


def check_for_each(inputs: Inputs, versions: Mapping[str, Ports], in_order: bool, begun: bool) -> tuple[Arrays, int, list[str]]:
    """Is check_inputs for several pinned versions. It also returns those that make the same requests of the claims.

    A table must be read alike by all, unless a folder has begun by the first. Plain arrays may be for only some of them."""
    readings: dict[str, tuple[Arrays, int]] = {}
    refusals: list[Exception] = []
    for version, ports in versions.items():
        try:
            readings[version] = check_inputs(inputs, ports, in_order)
        except (TypeError, ValueError, Refused) as refusal:
            refusals.append(refusal)
    is_resumed = begun and next(iter(versions)) in readings
    if refusals and not (readings and (is_resumed or is_plain(inputs))):
        raise refusals[0]
    first, (arrays, count) = next(iter(readings.items()))
    alike = [version for version, (others, _) in readings.items() if version == first or _are_same(arrays, others)]
    if len(alike) < len(readings) and not is_resumed:
        other = next(version for version in readings if version not in alike)
        raise Refused(f"the versions {first} and {other} take different inputs or columns, so these claims can't be sent to both: pin one at a time")
    return arrays, count, alike


def _are_same(arrays: Arrays, others: Arrays) -> bool:
    def same(a: NDArray[Any], b: NDArray[Any]) -> bool:
        if is_ragged(a) or is_ragged(b):  # Claims that are equally long may go to a version of that length and to one of any.
            return len(a) == len(b) and all(map(same, a, b))
        return a.dtype == b.dtype and np.array_equal(a, b, equal_nan=a.dtype.kind == "f")

    return arrays.keys() == others.keys() and all(same(array, others[name]) for name, array in arrays.items())


def is_plain(inputs: Inputs) -> bool:
    """Says whether the inputs mean the same to any version that takes them: they have no named columns, categories, or gaps among strings."""
    if not isinstance(inputs, Mapping):
        return False
    parts = [read(name, given, True) for name, given in inputs.items()]
    return not any(map(by_name, parts)) and all(kinds in ({"number"}, {"string"}) for kinds in map(_kinds, parts))


def _kinds(values: Any) -> set[str]:
    if isinstance(values, (str, int, float)):
        return {"string" if isinstance(values, str) else "number"}
    if isinstance(values, (list, tuple)):
        return set().union(*map(_kinds, values))
    array = np.asarray(values)
    if array.dtype == object and array.ndim > 0:
        return _kinds(list(array.flat))
    return {"number" if array.dtype.kind in "fiub" else "string" if array.dtype.kind in "UT" else "other"}
