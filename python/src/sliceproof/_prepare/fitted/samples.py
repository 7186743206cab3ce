"""The samples of a fitted model, as its own predict takes them, and the rows that are made from them to test the new file."""

from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np

from ..._frames import _is_missing
from ..._objects import native
from .. import made
from ..comparison import Kind
from ..graph import Array, Unsupported
from .features import Source, gaps_of

ARRAY = "X"  # the only input, if the samples are an array of numbers
_UNSEEN = "a category that training has not seen"
_AT_EDGES, _LIKELY, _ODD, _EACH = 1100, 400, 80, 4  # rows: at the splits, like the samples, of each odd kind, and for each column alone
_MAX_VALUES = 1 << 18  # of the rows of one kind
_MAX_COLUMNS = 100  # that get rows of their own
FAR = "rows with zeros, negative and far values", "rows with several gaps"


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
    # A frame's column of objects is one of strings, even if the samples have only its gaps.
    if values.dtype.kind in "OUT" and (any(isinstance(value, str) for value in values) or hasattr(values, "iloc") and values.isna().all()):
        return object
    return np.float32 if values.dtype.kind == "f" and values.dtype.itemsize <= 4 else np.float64


def sources_of(table: Any) -> list[Source]:
    width = table.shape[1]
    if not hasattr(table, "iloc") and table.dtype.kind in "fiub":
        return [Source(ARRAY, i, width, type_of(table), table[:, i]) for i in range(width)]
    names = [str(label) for label in table.columns] if hasattr(table, "iloc") else [f"x{i}" for i in range(width)]
    return [Source(name, 0, 1, type_of(column_of(table, i)), column_of(table, i)) for i, name in enumerate(names)]


def _numbers(values: Any, dtype: Any) -> Array:
    return np.array([np.nan if _is_missing(value) else value for value in values], dtype)


def with_columns(table: Any, columns: Mapping[int, Any]) -> Any:
    """Returns a copy with other values in some columns. Each keeps its type, as far as that can hold them."""
    if not hasattr(table, "iloc"):
        is_whole = table.dtype.kind in "iub" and all((np.asarray(values, float).astype(table.dtype) == values).all() for values in columns.values())
        changed = table.astype(table.dtype if is_whole or table.dtype.kind == "f" else np.float64 if table.dtype.kind in "iub" else object)
        for i, values in columns.items():
            changed[:, i] = values
        return changed
    import pandas as pd

    changed = table.copy()
    for i, values in columns.items():
        dtype, new = table.dtypes.iloc[i], pd.Series(list(values), table.index, object)
        if dtype.kind not in "fiub" and any(value is None for value in new):  # Any other type would make a NaN of it.
            dtype = np.dtype(object)
        elif dtype.name == "category":
            known = set(dtype.categories)
            dtype = pd.CategoricalDtype([*dtype.categories, *(value for value in new.dropna().unique() if value not in known)], dtype.ordered)
        elif dtype.kind in "iub":
            numbers = _numbers(new, np.float64)
            if (numbers.astype(dtype.type) != numbers).any() or np.isnan(numbers).any():
                # Short integers beside float32 make a matrix of float32, and a column of doubles would change that.
                dtype = np.result_type(dtype.type, np.float32 if (table.dtypes == np.float32).any() else np.float64)
            new = pd.Series(numbers.astype(dtype.type), table.index)
        elif getattr(dtype, "na_value", None) is pd.NA and new.isna().any():  # Many of scikit-learn's steps take NaN, and not pandas' NA.
            dtype, new = np.dtype(dtype.type if dtype.kind == "f" else object), new.where(new.notna(), np.nan)
        changed.isetitem(i, new.astype(dtype))
    return changed


def unseen(source: Source, keys: Sequence[Any]) -> Any:
    return _UNSEEN if source.dtype is object or isinstance(keys[0], str) else int(max(keys)) + 7


def _near(source: Source) -> Array:
    """Lists the values on both sides of each split, as doubles and as float32."""
    edges = np.unique(np.concatenate(source.edges))
    sides = [np.nextafter(edges.astype(dtype), dtype(end)) for dtype in {source.dtype, np.float32} for end in (-np.inf, np.inf)]
    values = np.concatenate([edges, edges, *sides, [0]]).astype(source.dtype)
    # The neighbours of 0 only show how a function underflows.
    sizes, single = np.abs(values), np.finfo(np.float32)
    return np.asarray(values[(sizes <= single.max) & ((sizes == 0) | (sizes >= single.tiny))])


def made_rows(table: Any, sources: Sequence[Source], is_exact: bool, affordable: int) -> Iterator[tuple[str, Kind, Any]]:
    """Yields groups of rows, each with what it tests. is_exact says that every jump is decided on a request's own values.

    affordable limits the rows that test no split and no single column."""
    random = np.random.default_rng(0)

    def some(count: int) -> Any:
        return rows_of(table, random.integers(len(table), size=min(count, max(100, _MAX_VALUES // len(sources)))))

    def own(rows: Any, i: int) -> Array:
        return np.asarray(column_of(rows, i), object)

    def mixed(rows: Any, choices: Mapping[int, Any]) -> Any:
        """In some rows half of the values change, so that many splits are met. In others few do, so that the model seldom refuses the row."""
        shares = random.choice([0.5, 0.5, 1.5 / len(choices)], len(rows))
        return with_columns(rows, {i: np.where(random.random(len(rows)) < shares, np.array(values, object)[random.integers(len(values), size=len(rows))], own(rows, i)) for i, values in choices.items()})

    def as_floats(rows: Any) -> Any:
        """Where LightGBM rounds integers and not floats, the file follows the samples. So rows of floats get values that both ways agree on."""
        large = {i: np.asarray(column_of(rows, i), np.float64) for i, source in enumerate(sources) if source.rounds_integers}
        return with_columns(rows, {i: np.where(np.abs(x) > 1 << 24, x.astype(np.float32), x) for i, x in large.items()}) if large else rows

    kinds = [column_of(table, i).dtype.kind for i in range(len(sources))]
    are_categories = categories_of(table)
    keys = {i: list(dict.fromkeys(source.keys)) for i, source in enumerate(sources) if source.keys}
    plain = [i for i, source in enumerate(sources) if source.dtype is not object and i not in keys and kinds[i] in "fiuO" and are_categories[i] is None]
    numbers = {i: _numbers(own(table, i), sources[i].dtype) for i in plain}
    edges = {i: _near(source) for i, source in enumerate(sources) if any(map(len, source.edges)) and i not in keys and source.dtype is not object}
    if keys:
        yield "rows with each category", Kind.ODD, mixed(some(_AT_EDGES // 3), keys)
    if edges:
        yield "rows at the splits", Kind.ODD, as_floats(mixed(some(min(_AT_EDGES, 4 * sum(map(len, edges.values())))), edges))
    if wholes := {i: np.round(np.concatenate([values - 0.5, values + 0.5])).clip(-(2**53), 2**53) for i, values in edges.items() if kinds[i] in "iu"}:
        yield "rows with whole numbers at the splits", Kind.ODD, mixed(some(min(_AT_EDGES // 4, 2 * sum(map(len, wholes.values())))), wholes)
    if numbers and not is_exact:
        rows = some(min(_LIKELY, affordable // 2))
        yield "rows that were mixed of the samples", Kind.LIKELY, with_columns(rows, {i: made.mixed(x, len(rows), random) for i, x in numbers.items()})
    if numbers:
        ends = {i: np.nan_to_num([np.fmin.reduce(x), np.fmax.reduce(x)]) for i, x in numbers.items()}
        yield FAR[0], Kind.ODD, as_floats(mixed(some(min(3 * _ODD, affordable // 3)), {i: [0, 0, 0, -1, 1, -high, np.round(3 * high - 2 * low), np.round(3 * low - 2 * high)] for i, (low, high) in ends.items()}))
        yield FAR[1], Kind.ODD, as_floats(mixed(some(min(_ODD, affordable // 6)), {i: [sources[i].gap] for i in numbers}))
    for i in random.permutation(len(sources))[:_MAX_COLUMNS].tolist():
        source, name = sources[i], sources[i].tensor if sources[i].width == 1 else i
        for gap in [] if kinds[i] in "mM" else gaps_of(source) if source.tells_gaps else [source.gap]:
            rows = some(_EACH + (source.dtype is object))  # One keeps its string, since XGBoost raises for a column with no category.
            yield f"rows with the gap {gap} in the column {name!r}", Kind.ODD, as_floats(with_columns(rows, {i: [*[gap] * _EACH, *own(rows, i)[_EACH:]]}))
        if i in keys and source.knows_unseen:
            yield f"rows with an unseen category in the column {name!r}", Kind.ODD, with_columns(some(_EACH), {i: [unseen(source, keys[i])] * _EACH})
