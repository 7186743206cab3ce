"""The one reader of a caller's objects. NumPy alone would drop their labels, and take whatever is stored for what it means.

An object goes by position only if its type is known to have no labels. Any other is read by name, or refused.
"""

import array
import re
from collections import deque
from collections.abc import Callable, Sequence, ValuesView
from dataclasses import dataclass, field
from functools import lru_cache
from itertools import takewhile
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._categories import categories


class Null(float):
    """A null of Arrow or Polars. It is the gap that training saw, as in a Parquet file, whereas a model may tell None from NaN."""


NULL = Null("nan")

#: These have no labels. A subclass of one may.
_LISTS = list, tuple, deque, range, array.array
_PLAIN = {bool, int, float, str}
#: Nor have these, by package and class.
_ARRAYS = {
    ("numpy", "ndarray"), ("builtins", "memoryview"), ("torch", "Tensor"), ("jax", "Array"), ("jaxlib", "ArrayImpl"),
    ("tensorflow", "Tensor"), ("PIL", "Image"), ("h5py", "Dataset"), ("dask", "Array"), ("zarr", "Array"),
}


@dataclass(frozen=True)
class Table:
    """Labelled values: a frame of any library, or some rows, or one row."""

    columns: list[Any]
    #: Gives a column's values with no labels. Only those that are asked for can be refused.
    get: Callable[[Any], Any]
    #: The rows' labels, as in pandas.
    index: Any = None
    is_frame: bool = True

    def __getitem__(self, label: Any) -> Any:
        return Table(label, self.get) if isinstance(label, list) else self.get(label)

    def __array__(self, dtype: Any = None, copy: Any = None) -> NDArray[Any]:
        if len(set(self.columns)) < len(self.columns):
            raise ValueError("two columns of the data frame have the same name")
        columns = [self.get(label) for label in self.columns]
        # NumPy would make a string of a NaN that is beside one.
        texts = any(np.asarray(column).dtype.kind in "UTO" for column in columns)
        return np.stack([np.asarray(column, object if texts else dtype) for column in columns], axis=1)


@dataclass(frozen=True)
class _Range:
    """An index of evenly spaced integers, which is only in the metadata of a table of Arrow."""

    names: list[Any]
    values: range
    rows: int

    def __len__(self) -> int:
        return self.rows

    def get_level_values(self, name: str) -> list[int]:
        advice = "give ids=, or save it as a column, as to_parquet(index=True) does"
        if len(self.values) != self.rows:
            raise ValueError(f"the index {name!r} does not fit the table's {self.rows} rows: {advice}")
        if self.rows > 1:
            raise ValueError(f"the index {name!r} is stored only as a range, which stays as it was if the rows are sorted: {advice}")
        return list(self.values)


@lru_cache
def _classes(kind: type) -> set[tuple[str, str]]:
    return {(base.__module__.partition(".")[0], base.__name__) for base in kind.__mro__}


def _is(values: object, classes: set[tuple[str, str]]) -> bool:
    kind: type = type(values)
    return not classes.isdisjoint(_classes(kind))


def _is_single(value: Any) -> bool:
    """Such a value is refused later, unless it is a number, a string or missing."""
    if isinstance(value, (float, int, str, bytes, np.generic)):
        return True
    return not any(hasattr(value, name) for name in ("__getitem__", "__iter__", "__array__", "__array_interface__"))


def native(values: Any) -> Any:
    """Returns what Narwhals wraps, an array of xarray as pandas or NumPy has it, and anything else as it is."""
    if _is(values, {("narwhals", "DataFrame"), ("narwhals", "Series")}):
        return values.to_native()
    if not _is(values, {("xarray", "DataArray")}):
        return values
    if not any(label.ndim for label in values.coords.values()):
        return values.to_numpy()
    if values.ndim > 2:
        values = values.squeeze([name for name in values.dims[1:] if values.sizes[name] == 1][: values.ndim - 2])
    if values.ndim > 2:
        raise TypeError("an array of xarray has labels for more than a table can: if its values are in the model's order, give its to_numpy()")
    return values.to_pandas()


def _indexed_by_names(values: Any) -> Any:
    """A claim of xarray may name its values in any coordinate, and pandas would be given only the index."""
    if not _is(values, {("xarray", "DataArray")}):
        return values
    last = values.dims[-1:]
    names = [name for name, label in values.coords.items() if last and label.dims == last and label.dtype.kind in "USTO"]
    if not names or last[0] in names:
        return values
    if len(names) > 1:
        raise ValueError(f"a claim of xarray has the coordinates {names}: make the one that names its values the index, with swap_dims")
    return values.swap_dims({last[0]: names[0]})


def as_table(values: Any) -> Table | None:
    """Returns None for what is no data frame."""
    values = native(values)
    if hasattr(values, "iloc"):  # in pandas any label is an attribute
        return Table(list(values.columns), lambda label: _column(label, values[label]), values.index) if values.ndim == 2 else None
    if hasattr(values, "column_names") and hasattr(values, "columns"):
        return _arrow_table(values)
    if hasattr(values, "columns"):
        return Table(list(values.columns), lambda label: _column(label, values[label]))
    return None


def _arrow_table(table: Any) -> Table:
    names, columns = list(table.column_names), table.columns

    def get(label: str) -> Any:
        at = names.index(label)
        # A type that no imported package has registered is only in the metadata.
        if unknown := (table.schema.field(at).metadata or {}).get(b"ARROW:extension:name"):
            _check_type(label, f"extension<{unknown.decode()}>")
        # Parquet gives a categorical column of numbers back as a plain one, and only the metadata tells.
        return categories(label, _nulls(columns[at].to_pylist())) if label in categorical else _column(label, columns[at])

    of_pandas = table.schema.pandas_metadata or {}
    categorical = {column["field_name"] for column in of_pandas.get("columns", []) if column["pandas_type"] == "categorical"}
    match of_pandas.get("index_columns"):
        case [{"kind": "range", "name": name, "start": start, "stop": stop, "step": step}]:
            return Table(names, get, _Range([name], range(start, stop, step), table.num_rows))
    return Table(names, get)


def _check_type(name: Any, datatype: Any) -> None:
    """Arrow stores an extension, such as a period, as numbers that are not what it means."""
    for extension in re.findall(r"\b[eE]xtension(?:<|\(')([^<>'\[]+)", str(datatype)):
        if extension not in ("arrow.bool8", "arrow.uuid"):
            raise TypeError(f"{name!r} is a {extension}: convert it to numbers or strings, as for training")


def _is_categorical(datatype: Any) -> bool:
    """Knows pandas' categories, and Arrow's dictionaries at any depth. The categories of Polars are all strings."""
    return str(datatype) == "category" or "dictionary<" in str(datatype)


def _nulls(values: Any) -> Any:
    """Puts NULL in place of each None, at any depth."""
    if isinstance(values, dict):  # a struct
        return {name: _nulls(value) for name, value in values.items()}
    if isinstance(values, list):
        return values if set(map(type, values)) <= _PLAIN else list(map(_nulls, values))
    return NULL if values is None else values


def _column(name: Any, values: Any) -> Any:
    """Returns a column of pandas, Arrow or Polars, or an object with no labels, as NumPy may read it. Only plain numbers stay as they are stored."""
    if hasattr(values, "iloc") or _is(values, {("pandas", "Index"), ("pandas", "ExtensionArray")}):
        if hasattr(getattr(values, "dtype", None), "pyarrow_dtype"):
            _check_type(name, values.dtype)
        return categories(name, values.tolist()) if _is_categorical(getattr(values, "dtype", None)) else values
    if hasattr(values, "to_pylist") and hasattr(values, "type"):  # of Arrow
        _check_type(name, values.type)
        if _is_categorical(values.type):
            return categories(name, _nulls(values.to_pylist()))
        # A column of strings that are all missing is often saved as floats.
        is_floats = re.fullmatch(r"(half)?float|double", str(values.type)) and values.null_count < len(values)
        if is_floats or re.fullmatch(r"bool|u?int\d+", str(values.type)) and not values.null_count:
            return np.asarray(values)
        return _nulls(values.to_pylist())
    if _is(values, {("polars", "Series")}):
        _check_type(name, values.dtype)
        stored = values.dtype.inner if hasattr(values.dtype, "size") else values.dtype
        is_floats = stored.is_float() and values.null_count() < len(values)
        return np.asarray(values) if is_floats or stored.is_integer() and not values.null_count() else _nulls(values.to_list())
    if type(values) in _LISTS:
        return values
    if not _is(values, _ARRAYS) and not _is_single(values):
        raise TypeError(f"{name!r} has a {type(values).__name__}, which may have labels: give a data frame, or a NumPy array if its values are in the model's order")
    if not np.ma.is_masked(values):
        return values
    if values.dtype.kind != "f":
        raise TypeError(f"{name} is {values.dtype}, and has a masked value: only a float can be missing")
    return values.filled(np.nan)


def _row(name: str, values: Any) -> Table | None:
    """Returns an object whose values have labels, or None. Each column has one value, unless it is a frame of several rows."""
    if hasattr(values, "iloc") and values.ndim == 1:
        labels, cells = list(values.index), list(_column(name, values))
    elif isinstance(values, tuple) and hasattr(values, "__fields__"):  # of Spark
        labels, cells = list(values.__fields__), list(values)
    elif hasattr(values, "_fields"):
        skipped = values._fields[:1] == ("Index",)  # which itertuples puts first
        labels, cells = list(values._fields[skipped:]), list(values[skipped:])
    elif (frame := as_table(values)) is not None:
        return frame
    elif hasattr(values, "keys"):
        labels = list(values.keys())
        cells = [values[label] for label in labels]
    else:
        return None
    by_label = dict(zip(labels, cells, strict=True))
    return Table(labels, lambda label: [by_label[label]])


def _is_numbered(values: Any) -> bool:
    """In pandas, labels that are numbers or times and only go up, as in a slice of a series, name nothing."""
    return hasattr(values, "iloc") and values.axes[-1].dtype.kind in "iufmM" and bool(values.axes[-1].is_monotonic_increasing)


@dataclass
class _Claims:
    """Reads one input's claims."""

    name: str
    in_order: bool
    order: list[Any] = field(default_factory=list)  # the labels of the first matrix

    def part(self, values: Any) -> Any:
        """Returns a claim, or a part of one: a Table if it is one labelled row, and otherwise its values."""
        if type(values) is np.ndarray:  # Beside an array of numbers, NumPy would make integers of nanoseconds.
            return np.fromiter(values.flat, object).reshape(values.shape) if values.dtype.kind in "mM" else values
        if type(values) not in _LISTS:
            values = native(_indexed_by_names(values))
            if not _is_numbered(values) and (row := _row(self.name, values)) is not None:
                return row if all(len(row[label]) == 1 for label in row.columns[:1]) else self.matrix(row)
            values = _column(self.name, values)
        # NumPy refuses a list that has both single values and others.
        if type(values) not in _LISTS or not values or _is_single(values[0]):
            return values
        parts = [self.part(part) for part in values]
        if len(parts) == 1 and isinstance(parts[0], Table):
            return parts[0]
        return [self.matrix(part)[0] if isinstance(part, Table) else part for part in parts]

    def matrix(self, rows: Table) -> NDArray[Any]:
        """The labels of a claim of several rows name no single value, so they can't be matched."""
        self.order = self.order or rows.columns
        if rows.columns != self.order:
            raise ValueError("the rows have different labels: give a data frame")
        if len(rows.columns) > 1 and not self.in_order:
            raise ValueError(f"each claim of {self.name!r} has several labelled rows, whose order can't be checked: if it is the model's, give columns_in_order=True")
        return np.asarray(rows)


def listed(what: str, values: Any) -> Any:
    """Returns a claim that varies in length, or a part of one, as lists. Only plain numbers and strings lose their NumPy types."""
    if type(values) in _LISTS:
        return values if set(map(type, values)) <= _PLAIN else [listed(what, value) for value in values]
    values = native(values)
    is_labelled = type(values) is not np.ndarray and not _is_single(values) and not _is_numbered(values) and _row(what, values) is not None
    if is_labelled or getattr(getattr(values, "dtype", None), "names", None):
        raise TypeError(f"{what} has positions with labels, which can't be matched there: give a data frame with a column of lists for each label")
    if _is_single(values):
        return values
    if type(values := _column(what, values)) in _LISTS:
        return listed(what, values)
    array = np.asarray(values)
    return array.tolist() if array.dtype.kind in "fiubU" else listed(what, list(array) if array.ndim else array[()])


def _is_holder(values: Any) -> bool:
    """Whatever holds the claims only orders them."""
    return isinstance(values, (Sequence, ValuesView)) and not isinstance(values, (str, bytes, memoryview, array.array))


def indexes_of(values: Any) -> list[Any]:
    """Returns the claims' labels: one index, or one for each claim if each is a frame of one row. Any may be None."""
    if not _is_holder(values):
        return [getattr(as_table(values) or native(values), "index", None)]
    indexes = list(takewhile(lambda index: index is not None and len(index) == 1, (getattr(as_table(row), "index", None) for row in values)))
    return indexes if len(indexes) == len(values) else []


def read(name: str, values: Any, in_order: bool) -> Any:
    """Returns one input's claims: as a Table if their values have labels, and otherwise as NumPy may read them."""
    values = native(values)
    if (table := as_table(values)) is not None:
        return table
    values = list(values) if _is_holder(values) else _column(name, values)
    if type(values) not in _LISTS or not values or _is_single(values[0]):
        return values
    claims = _Claims(name, in_order)
    rows = [claims.part(row) for row in values]
    if not any(isinstance(row, Table) for row in rows):
        return rows
    if not all(isinstance(row, Table) and len(row.columns) == len(rows[0].columns) and set(row.columns) == set(rows[0].columns) for row in rows):
        raise ValueError("the rows have different labels: give a data frame")
    return Table(rows[0].columns, lambda label: [next(iter(row[label])) for row in rows], is_frame=False)


def by_name(values: Any) -> bool:
    """Is given what read returned. A frame of one column has no order to get wrong, so it is the input whatever its name."""
    return isinstance(values, Table) and not (values.is_frame and len(values.columns) == 1)
