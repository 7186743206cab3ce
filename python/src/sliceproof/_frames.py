"""A data frame's columns as a model's inputs, by the rule for tables in docs/guides/clients.md."""

import math
import numbers
import re
import unicodedata
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from decimal import Decimal
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._bound import spelled
from ._categories import resolved
from ._objects import Null
from ._ragged import of_claims, ragged

#: One of a model's inputs as its card lists it, with a "name", a "datatype" and a "shape".
Port = Mapping[str, Any]

#: scikit-learn's encoders tell None from NaN. A fitted model's column then lists one of these, for the one that is not its usual gap.
NONE_TEXT, NAN_TEXT = "sliceproof:none", "sliceproof:nan"

DTYPES = {
    "FP32": "float32",
    "FP64": "float64",
    "INT8": "int8",
    "UINT8": "uint8",
    "INT32": "int32",
    "INT64": "int64",
    "BOOL": "bool",
    "BYTES": "object",
}


def from_frame(frame: Any, ports: Sequence[Port], in_order: bool) -> dict[str, NDArray[Any]]:
    """Shares a data frame's columns among a model's inputs."""
    labels = list(frame.columns)
    names = [name for port in ports for name in _names(port)]
    found = _find(labels, names)
    if missing := [name for name in names if name not in found]:
        raise ValueError(f"the data frame has no column named {_brief(missing)}; its columns are {_brief(labels)}")
    taken = set(found.values())
    rest = [label for label in labels if label not in taken and _fold(str(label)) != "id"]
    if nameless := [port for port in ports if not _names(port)]:
        # A frame that was made of an array has no names either.
        _check_spare(rest, nameless, in_order or labels == list(range(len(labels))))
    arrays = {}
    for port in ports:
        own = [found[name] for name in _names(port)]
        if "lengths" in port:
            arrays[port["name"]] = _from_lists(frame, own, port)
            continue
        if not own:
            own, rest = rest[: _width(port)], rest[_width(port) :]
            _check_order(own, port, nameless)
        columns = [convert(f"the column {label!r}", frame[label], port, i) for i, label in enumerate(own)]
        batch_first = list(port["shape"][:1]) == [1]
        arrays[port["name"]] = np.stack(columns, axis=1).reshape(len(columns[0]), *port["shape"][batch_first:])
    return arrays


def _from_lists(frame: Any, labels: list[Any], port: Port) -> NDArray[Any]:
    """Each column of an input that varies in length has a list for each claim."""
    columns = []
    for i, label in enumerate(labels):
        what = f"the column {label!r}"
        columns.append(ragged(what, frame[label], partial(convert, what, port=port, column=i if "columns" in port else None)))
    position = port["shape"][port["shape"].index(-1) + 1 :]
    for row, lists in enumerate(zip(*columns, strict=True)):
        if len({len(each) for each in lists}) > 1 or sum(each[:1].size for each in lists) != _width(port):
            raise ValueError(f"in row {row}, the columns {_brief(labels)} must have equally long lists, with {_width(port)} values in all at each position")
    return of_claims([np.stack(lists, 1).reshape(-1, *position) for lists in zip(*columns, strict=True)])


def find_id(labels: list[Any], ports: Sequence[Port]) -> Any:
    """Returns the label that gives the IDs, or None. A column that the model takes does so only if there is no other."""
    taken = set(_find(labels, [name for port in ports for name in _names(port)]).values())
    return _find([label for label in labels if label not in taken], ["id"]).get("id") or _find(labels, ["id"]).get("id")


def _width(port: Port) -> int:
    return abs(int(math.prod(port["shape"])))  # If its length varies, that is of one position.


def _names(port: Port) -> list[str]:
    return port.get("columns") or ([port["name"]] if _width(port) == 1 or "lengths" in port else [])


def _fold(name: str) -> str:
    return unicodedata.normalize("NFC", " ".join(name.split())).lower()


def _find(labels: list[Any], names: list[str]) -> dict[str, Any]:
    """Returns each name's label. One that is spelled exactly as a name goes to it, and the others are compared when folded."""
    found: dict[str, Any] = {}
    spellings: list[Callable[[str], str]] = [str, _fold]
    for spell in spellings:
        taken = set(found.values())
        free = defaultdict(list)
        for label in labels:
            if label not in taken:
                free[spell(str(label))].append(label)
        for name in names:
            if name in found or not (matches := free[spell(name)]):
                continue
            if len(matches) > 1:
                raise ValueError(f"two columns of the data frame are named {name!r}")
            if matches[0] in taken:
                raise ValueError(f"the column {matches[0]!r} could be either of two of the model's: spell it as the model does")
            found[name] = matches[0]
            taken.add(matches[0])
    return found


def _check_spare(labels: list[Any], nameless: list[Port], in_order: bool) -> None:
    """Raises ValueError unless the columns that no name took can be the values of the inputs that have no names."""
    if not in_order:
        raise ValueError(
            f"the model has no names for the columns of its input {nameless[0]['name']!r}, so their order can't be checked: "
            "if the data frame has them in the model's order, give columns_in_order=True; or compile the model with columns="
        )
    if unnamed := [label for label in labels if re.fullmatch(r"\s*|Unnamed: \d+", str(label))]:
        raise ValueError(f"the column {unnamed[0]!r} has no name, and may be an index: name it, or drop it")
    if len(set(labels)) < len(labels):
        raise ValueError(f"two columns of the data frame are named {next(label for label in labels if labels.count(label) > 1)!r}")
    if len(labels) != (values := sum(map(_width, nameless))):
        raise ValueError(f"the model takes {values} values in order, and the data frame has {len(labels)} columns for them: {_brief(labels)}")


def _check_order(labels: list[Any], port: Port, nameless: list[Port]) -> None:
    """Raises ValueError if an input's labels show that they are out of order: x_1 before x_0, or y_0 among them."""
    vectors, last = {_fold(other["name"]) for other in nameless}, -1
    for label in labels:
        name = _fold(str(label))
        if own := re.fullmatch(re.escape(_fold(port["name"])) + "[ ._]?([0-9]+)", name):
            if int(own[1]) < last:
                raise ValueError(f"the columns of {port['name']!r} are numbered out of order: put them in the model's order, and number them so")
            last = int(own[1])
        elif (stem := re.sub("[ ._]?[0-9]+$", "", name)) != name and stem in vectors:
            raise ValueError(f"the column {label!r} is where the model takes {port['name']!r}")


def _brief(names: list[Any]) -> str:
    return ", ".join(map(repr, names[:8])) + (f" and {len(names) - 8} more" if len(names) > 8 else "")


def _is_missing(value: Any) -> bool:
    """Knows None, NaN, NaT and pandas.NA, without importing pandas."""
    try:
        return value is None or bool(value != value)  # noqa: PLR0124
    except TypeError:  # pandas.NA is neither equal to itself nor not
        return True


def _is_nan(value: Any) -> bool:
    return isinstance(value, numbers.Real) and not isinstance(value, Null) and _is_missing(value)


def text_of_gap(value: Any) -> str | None:
    return NONE_TEXT if value is None else NAN_TEXT if _is_nan(value) else None


def _filled(what: str, texts: NDArray[Any], gaps: NDArray[Any], missing: list[str | None]) -> NDArray[Any]:
    """Gives each gap the string that stands for one in its column, as Gap.Fill in package receipt has chosen it."""
    filled = np.where(gaps, np.resize(np.array(missing, object), texts.shape), texts)
    if None in filled[gaps]:
        raise ValueError(f"{what} has a missing value, which could be the model's category 'None' or its empty one, or 'nan' if it has that: fill it with one of those")
    return filled


def convert(what: str, values: Any, port: Port, column: int | None = None) -> NDArray[Any]:
    """Converts an input's values, or those of one of its columns, to its type. Only a float may be rounded, and only a float or a string may be missing."""
    datatype = port["datatype"]
    if port.get("bound"):
        plain = values if isinstance(values, np.ndarray) else np.asarray(values, object)  # NumPy would make integers of its own times.
        values = np.array([None if _is_missing(value) else spelled(value) for value in plain.flat], object).reshape(plain.shape)
    given = np.asarray(values, object if datatype == "BYTES" else None)
    encoded = port.get("encoded") or [datatype == "BYTES"] * (1 + (column or 0))
    given = resolved(given, encoded if column is None else [encoded[column]])
    if given.dtype.kind in "mM" and np.isnat(given).all():
        given = np.full(given.shape, np.nan)
    if datatype == "BYTES" and set(map(type, given.flat)) <= {str}:
        return given
    if given.dtype.kind == "O":
        kinds = str if datatype == "BYTES" else (numbers.Real, Decimal, np.bool_)
        gaps = np.vectorize(_is_missing, [bool])(given)
        for value in given[~gaps]:
            if not isinstance(value, kinds) or isinstance(value, np.timedelta64):
                raise TypeError(f"{what} has {value!r}, and the model takes {'strings' if kinds is str else 'numbers'} there")
        if datatype == "BYTES":
            for text in {NONE_TEXT, NAN_TEXT}.intersection(port.get("vocabulary", ()) if gaps.any() else ()):
                is_listed = np.vectorize(text_of_gap, [object])(given) == text
                given, gaps = np.where(is_listed, text, given), gaps & ~is_listed
            is_nan = np.vectorize(_is_nan, [bool])(given)
            for some, texts in (is_nan, port.get("nan")), (gaps & ~is_nan, port.get("missing")):
                missing = texts or [""] * _width(port)
                given = _filled(what, given, some, missing if column is None else [missing[column]])
            return given
        given = np.where(gaps, np.nan, given).astype(np.float64)
    if given.dtype.kind not in "fiub":
        raise TypeError(f"{what} is {given.dtype}, and the model takes numbers there")
    with np.errstate(over="ignore", invalid="ignore"):
        # A request's numbers are doubles, and an integer beyond 2^53 rounds otherwise if it skips that step.
        converted = (given.astype(np.float64) if given.dtype.kind in "iu" and datatype == "FP32" else given).astype(DTYPES[datatype], copy=False)
    if converted.dtype.kind != "f" and (converted != given).any():
        wrong = given[converted != given][0]
        raise ValueError(f"{what} has {'a missing value' if np.isnan(wrong) else wrong}, which is not a value of type {datatype}")
    return converted
