"""What the labels of a caller's rows say. NumPy would drop them, and leave only positions."""

from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass
from typing import Any
from uuid import UUID

import numpy as np

from ._arrow import from_arrow
from ._frames import Port, find_id


def frame_ids(inputs: Any, ids: Sequence[str | int] | None, ports: Callable[[], Sequence[Port]]) -> Sequence[str | int] | None:
    """Returns the IDs that were given, or else those of the data frames' column or index named id."""
    if ids is not None:
        check_aligned([ids, *(inputs.values() if isinstance(inputs, Mapping) else [inputs])])
        return ids
    parts = [(own_frame(values), values) for values in inputs.values()] if isinstance(inputs, Mapping) else [(from_arrow(inputs), inputs)]
    found = [own for frame, values in parts if (own := _ids_of(frame, _index_of(values), ports)) is not None]
    if any(own != found[0] for own in found):
        raise ValueError("the inputs' data frames have different IDs: give them the same rows, in the same order")
    return found[0] if found else None


def _index_of(values: Any) -> Any:
    """Returns the index of an object of pandas, or of a list of data frames that have one row each."""
    if isinstance(values, (list, tuple)) and values and all(hasattr(row, "columns") and hasattr(row, "iloc") and len(row) == 1 for row in values):
        return values[0].index.append([row.index for row in values[1:]])
    return getattr(values, "index", None)


def _ids_of(frame: Any, index: Any, ports: Callable[[], Sequence[Port]]) -> list[str | int] | None:
    if frame is not None and (label := find_id(list(frame.columns), ports())) is not None:
        values = frame[label]
    elif (label := find_id(list(getattr(index, "names", [])), [])) is not None:
        values = index.get_level_values(label)
    else:
        return None
    # A list is not given to NumPy, which would make floats of the integers beside a float.
    return [_whole(value) for value in (values if isinstance(values, list) else np.asarray(values))]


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
    indexes = [part.index for part in parts if hasattr(getattr(part, "index", None), "equals")]
    for other in indexes[1:]:
        if not other.equals(indexes[0]) and len(other) == len(indexes[0]) and set(other) == set(indexes[0]):
            raise ValueError("the inputs or ids have the same index in different orders: sort them alike, or give arrays if their positions count")


@dataclass(frozen=True)
class _Rows:
    """Rows with labelled values, as a data frame."""

    columns: list[str]
    rows: list[Any]

    def __getitem__(self, label: str) -> list[Any]:
        return [row[label] for row in self.rows]


def _without_index(row: dict[str, Any]) -> dict[str, Any]:
    """A data frame's itertuples puts the index first."""
    return dict(list(row.items())[1:]) if list(row)[:1] == ["Index"] else row


@dataclass(frozen=True)
class _Row:
    """One row, whose labels may repeat, as after a join."""

    columns: list[str]
    values: tuple[Any, ...]

    def __getitem__(self, label: str) -> Any:
        return self.values[self.columns.index(label)]

    def __len__(self) -> int:
        return 1


def _unwrapped(row: Any) -> Any:
    """Returns what is in a batch of one."""
    return _unwrapped(row[0]) if type(row) in (list, tuple) and len(row) == 1 else row


def _labelled(row: Any) -> Any:
    """Returns a row in a form that shows its labels, if it has any, as its keys or columns."""
    if isinstance(row, tuple) and hasattr(row, "__fields__"):  # of Spark
        return _Row(list(row.__fields__), row)
    return _without_index(row._asdict()) if hasattr(row, "_asdict") else from_arrow(row)


def own_frame(values: Any) -> Any:
    """Returns one input's values as a data frame, or None if they have no names for several columns."""
    values = from_arrow(values)
    if hasattr(getattr(values, "dtype", None), "fields") and hasattr(values, "struct"):  # of Polars
        values = values.struct.unnest()
    if hasattr(values, "columns"):
        return values if len(values.columns) > 1 else None
    if not isinstance(values, Collection) or isinstance(values, (Mapping, memoryview)) or hasattr(values, "__array__"):
        return None
    values = [_unwrapped(row) for row in values]
    rows = [_labelled(row) for row in values]
    labels = [list(row.keys()) if hasattr(row, "keys") else list(getattr(row, "columns", [])) for row in rows]
    widths = [len(getattr(row, "_fields", own)) for row, own in zip(values, labels, strict=True)]
    if not any(width > 1 and any(isinstance(label, str) for label in own) for width, own in zip(widths, labels, strict=True)):
        return None
    if all(hasattr(row, "columns") and len(row) > 1 for row in rows) and all(own == labels[0] for own in labels):
        return None  # each claim is a matrix, whose labels don't name single values
    if any(set(own) != set(labels[0]) or len(own) != len(labels[0]) for own in labels):
        raise ValueError("the rows have different labels: give a data frame")
    return _Rows(labels[0], rows)
