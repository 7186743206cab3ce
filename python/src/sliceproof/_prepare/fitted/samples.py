"""The samples of a fitted model, as its own predict takes them, and the rows that are made from them to test the new file."""

from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np

from ..._objects import native
from ..graph import Array, Unsupported
from .features import Source

ARRAY = "X"  # the only input, if the samples are an array of numbers
_UNSEEN = "a category that training has not seen"
_AT_EDGES, _EACH = 1500, 4  # rows: at the splits, and with a gap or an unseen category in each column
_MAX_VALUES = 1 << 18  # of the rows at the splits
_MAX_COLUMNS = 100  # that get such rows of their own


def is_sparse(sample: Any) -> bool:
    return hasattr(sample, "toarray")


def categories_of(sample: Any) -> list[list[Any] | None]:
    """Returns each categorical column's categories, and None for any other column."""
    if not hasattr(sample, "iloc"):
        return [None] * sample.shape[1]
    return [dtype.categories.tolist() if dtype.name == "category" else None for dtype in sample.dtypes]


def table_of(samples: Any, names: Sequence[Any] | None, columns: Sequence[str] | None, spare: Sequence[str]) -> Any:
    """Returns a frame of pandas with the model's columns in their order, or an array."""
    samples = native(samples)
    if isinstance(samples, Mapping):
        import pandas as pd

        samples = samples[ARRAY] if list(samples) == [ARRAY] and np.ndim(samples[ARRAY]) == 2 else pd.DataFrame(samples)
    samples = samples.to_pandas() if hasattr(samples, "to_pandas") else samples
    if is_sparse(samples):
        raise Unsupported("its samples are a sparse matrix, which no request can be: prepare the pipeline that makes the matrix")
    if not hasattr(samples, "iloc") or list(samples.columns) == list(range(samples.shape[1])) and not any(categories_of(samples)):
        samples = np.asarray(samples)
    if samples.ndim != 2 or not len(samples):
        raise ValueError("samples must be a data frame or a matrix, with a row for each request, as the model's own predict takes")
    if not hasattr(samples, "iloc"):
        if columns is None:
            return samples
        import pandas as pd

        samples = pd.DataFrame(samples, columns=columns).infer_objects()
    names = columns if names is None else names
    if names is None:
        return samples[[label for label in samples.columns if str(label).lower() != "id" and label not in spare]]
    # LightGBM writes an underscore for a space.
    labels = {str(label).replace(" ", "_"): label for label in samples.columns} | {str(label): label for label in samples.columns}
    if missing := [str(name) for name in names if str(name) not in labels]:
        raise ValueError(f"the samples have no column {missing[0]!r}, which the model was trained on")
    return samples[[labels[str(name)] for name in names]]


def column_of(table: Any, i: int) -> Any:
    return table.iloc[:, i] if hasattr(table, "iloc") else table[:, i]


def rows_of(table: Any, rows: Any) -> Any:
    return table.iloc[rows].reset_index(drop=True) if hasattr(table, "iloc") else table[rows]


def type_of(column: Any) -> Any:
    """Returns the type of a source for a column."""
    values = column.dtype.categories if column.dtype.name == "category" else column
    if values.dtype.kind in "OUT" and any(isinstance(value, str) for value in values):
        return object
    return np.float32 if values.dtype.kind == "f" and values.dtype.itemsize <= 4 else np.float64


def sources_of(table: Any) -> list[Source]:
    width = table.shape[1]
    if not hasattr(table, "iloc") and table.dtype.kind in "fiub":
        return [Source(ARRAY, i, width, type_of(table), table[:, i]) for i in range(width)]
    names = [str(label) for label in table.columns] if hasattr(table, "iloc") else [f"x{i}" for i in range(width)]
    return [Source(name, 0, 1, type_of(column_of(table, i)), column_of(table, i)) for i, name in enumerate(names)]


def with_columns(table: Any, columns: Mapping[int, Any]) -> Any:
    """Returns a copy with other values in some columns. Each keeps its type, as far as that can hold them."""
    if not hasattr(table, "iloc"):
        is_whole = table.dtype.kind in "iub" and all((np.asarray(values, float) % 1 == 0).all() for values in columns.values())
        changed = table.astype(table.dtype if is_whole or table.dtype.kind == "f" else np.float64 if table.dtype.kind in "iub" else object)
        for i, values in columns.items():
            changed[:, i] = values
        return changed
    import pandas as pd

    changed = table.copy()
    for i, values in columns.items():
        dtype, new = table.dtypes.iloc[i], pd.Series(list(values), table.index, object)
        if any(value is None for value in new):  # Any other type would make a NaN of it.
            dtype = np.dtype(object)
        elif dtype.name == "category":
            known = set(dtype.categories)
            dtype = pd.CategoricalDtype([*dtype.categories, *(value for value in new.dropna().unique() if value not in known)], dtype.ordered)
        elif dtype.kind in "iub":
            numbers = new.astype(np.float64)
            fits = (numbers % 1 == 0).all() and (numbers.to_numpy().astype(dtype.type) == numbers).all()
            dtype = dtype if fits else np.result_type(dtype.type, np.float32)
        changed.isetitem(i, new.astype(dtype))
    return changed


def unseen(source: Source, keys: Sequence[Any]) -> Any:
    return _UNSEEN if source.dtype is object or isinstance(keys[0], str) else int(max(keys)) + 7


def _near(source: Source) -> Array:
    """Lists the values on both sides of each split, as doubles and as float32."""
    edges = np.concatenate(source.edges)
    sides = [np.nextafter(edges.astype(dtype), dtype(end)) for dtype in {source.dtype, np.float32} for end in (-np.inf, np.inf)]
    return np.concatenate([edges, edges, *sides, [0]]).astype(source.dtype)


def made_rows(table: Any, sources: Sequence[Source]) -> Iterator[tuple[str, Any]]:
    """Yields groups of rows, each with what it tests. The model may refuse a whole group, as if it takes no gaps."""
    random = np.random.default_rng(0)

    def some(count: int) -> Any:
        return rows_of(table, random.integers(len(table), size=count))

    def mixed(rows: Any, choices: Mapping[int, Any]) -> Any:
        """Changes about half of the values, so that many splits are met in each row."""
        own = {i: np.asarray(column_of(rows, i), object) for i in choices}
        return with_columns(rows, {i: np.where(random.random(len(rows)) < 0.5, own[i], np.array(values, object)[random.integers(len(values), size=len(rows))]) for i, values in choices.items()})

    count = min(_AT_EDGES, max(100, _MAX_VALUES // len(sources)))
    keys = {i: source.keys for i, source in enumerate(sources) if source.keys}
    with np.errstate(over="ignore"):
        edges = {i: _near(source) for i, source in enumerate(sources) if source.edges and not source.keys}
    if keys:
        yield "rows with each category", mixed(some(count // 3), keys)
    if edges:
        yield "rows at the splits", mixed(some(count), edges)
    for i in random.permutation(len(sources))[:_MAX_COLUMNS].tolist():
        name = sources[i].tensor if sources[i].width == 1 else i
        if column_of(table, i).dtype.kind not in "mM":
            for gap in (np.nan, None) if sources[i].dtype is object else (sources[i].gap,):
                yield f"rows with the gap {gap} in the column {name!r}", with_columns(some(_EACH), {i: [gap] * _EACH})
        if i in keys and sources[i].knows_unseen:
            yield f"rows with an unseen category in the column {name!r}", with_columns(some(_EACH), {i: [unseen(sources[i], keys[i])] * _EACH})
