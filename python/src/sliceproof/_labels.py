"""What the labels of a caller's rows say: their IDs, and their order."""

from collections.abc import Callable, Mapping, Sequence
from typing import Any
from uuid import UUID

import numpy as np

from ._categories import value_of
from ._frames import Port, find_id
from ._objects import as_table, by_name, indexes_of, native, read


def frame_ids(inputs: Any, ids: Sequence[str | int] | None, ports: Callable[[], Sequence[Port]]) -> Sequence[str | int] | None:
    """Returns the IDs that were given, or else those of the data frames' column or index named id."""
    if ids is not None:
        check_aligned([ids, *(inputs.values() if isinstance(inputs, Mapping) else [inputs])])
        return ids
    if isinstance(inputs, Mapping):
        parts = [(table if by_name(table := read(name, values, True)) else None, values) for name, values in inputs.items()]
    else:
        parts = [(as_table(inputs), inputs)]
    found = [own for frame, values in parts if (own := _ids_of(frame, indexes_of(values), ports)) is not None]
    if any(own != found[0] for own in found):
        raise ValueError("the inputs' data frames have different IDs: give them the same rows, in the same order")
    return found[0] if found else None


def _ids_of(frame: Any, indexes: list[Any], ports: Callable[[], Sequence[Port]]) -> list[str | int] | None:
    if frame is not None and (label := find_id(list(frame.columns), ports())) is not None:
        values = frame[label]
    elif (labels := [find_id(list(getattr(index, "names", [])), []) for index in indexes]) and None not in labels:
        values = [value for index, label in zip(indexes, labels, strict=True) for value in np.asarray(index.get_level_values(label))]
    else:
        return None
    # A list is not given to NumPy, which would make floats of the integers beside a float.
    return [_whole(value_of(value)) for value in (values if isinstance(values, list) else np.asarray(values))]


def _whole(value: Any) -> Any:
    """pandas makes floats of the integers in a column that has had a gap."""
    if isinstance(value, (str, int, np.integer, UUID)):
        return str(value) if isinstance(value, UUID) else value
    if not isinstance(value, (float, np.floating)) or not value.is_integer():
        raise TypeError(f"the data frame's id gives the IDs, and has {value!r}: make them strings or integers, rename it, or give ids=")
    if np.spacing(np.abs(value)) > 1:
        raise ValueError(f"the ID {value} is too long for a float to keep its digits: give the IDs as strings or integers")
    return int(value)


def check_aligned(parts: Sequence[Any]) -> None:
    """Raises ValueError if two objects of pandas have the same rows in different orders."""
    indexes = [part.index for part in map(native, parts) if hasattr(getattr(part, "index", None), "equals")]
    for other in indexes[1:]:
        if not other.equals(indexes[0]) and len(other) == len(indexes[0]) and set(other) == set(indexes[0]):
            raise ValueError("the inputs or ids have the same index in different orders: sort them alike, or give arrays if their positions count")
