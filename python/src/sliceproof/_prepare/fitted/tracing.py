"""What a user's function is given in place of a frame or an array. It records what the function does, and raises Unknown at any use that is not listed here.

A Traced holds a real frame, series or array of one row, whose elements are the Values of values.py. The libraries' own methods move those
elements about. No method that looks at an element ever gets one, since many would pass it by in silence, as isna and replace do.
"""

import functools
import operator
import re
from collections.abc import Callable, Iterator, Mapping
from dataclasses import replace
from typing import Any

import numpy as np

from ..._frames import _is_missing
from . import values
from .values import Unknown, Value

#: Attributes and methods that only move elements, or tell their places.
_MOVES = {
    "add_prefix", "add_suffix", "assign", "columns", "copy", "drop", "filter", "flatten", "get", "index", "insert", "items", "join", "keys", "name", "ndim", "pipe", "pop",
    "ravel", "reindex", "rename", "reset_index", "reshape", "set_axis", "shape", "size", "squeeze", "sort_index", "T", "to_frame", "values",
}  # fmt: skip
_MOVING_FUNCTIONS = {
    "append", "apply_along_axis", "atleast_2d", "column_stack", "concatenate", "copy", "delete", "expand_dims", "hsplit", "hstack", "ndim", "ravel", "reshape", "shape", "split",
    "squeeze", "stack", "take", "transpose", "vstack",
}  # fmt: skip
_OPERATORS = {
    "add": np.add, "sub": np.subtract, "mul": np.multiply, "truediv": np.divide, "div": np.divide, "floordiv": np.floor_divide, "mod": np.remainder, "pow": np.power,
    "subtract": np.subtract, "multiply": np.multiply, "divide": np.divide, "and": np.bitwise_and, "or": np.bitwise_or, "xor": np.bitwise_xor,
    "lt": np.less, "le": np.less_equal, "gt": np.greater, "ge": np.greater_equal, "eq": np.equal, "ne": np.not_equal,
}  # fmt: skip


def _is_pandas(x: Any) -> bool:
    return hasattr(x, "iloc")


def held(x: Any) -> Any:
    """Returns what the libraries are given in place of an argument."""
    if isinstance(x, Traced):
        return x.held
    if type(x) in (list, tuple):
        return type(x)(map(held, x))
    if type(x) is dict:
        return {key: held(value) for key, value in x.items()}
    return (lambda *args, **options: held(x(*map(traced, args), **options))) if callable(x) and not isinstance(x, type) else x


def traced(x: Any) -> Any:
    """Returns what the function is given in place of a library's result."""
    if isinstance(x, np.ndarray) and x.dtype == object:  # All elements of an array have one type.
        types = {each.dtype for each in x.flat if isinstance(each, Value)}
        if len(types) > 1 and np.dtype(object) not in types:
            x = np.frompyfunc(lambda each: values.converted(each, np.result_type(*types)), 1, 1)(x)
        return Traced(x) if types else x
    if type(x) is tuple or isinstance(x, Iterator):
        return tuple(map(traced, x))
    if type(x) is list:
        return list(map(traced, x))
    return Traced(x) if isinstance(x, Value) or _is_pandas(x) else x


def moving(function: Callable[..., Any]) -> Callable[..., Any]:
    """Lets a function that only moves elements take what is traced."""

    def move(*args: Any, dtype: Any = None, **options: Any) -> Any:
        y = traced(function(*held(args), **held(options)))
        return y if dtype is None else y.astype(dtype)

    return move


def each(function: Callable[..., Any], *operands: Any, axis: Any = None, is_array: bool = False, keeps_na: bool = True) -> Any:
    """Applies a function element by element. The operands are lined up as pandas does it, and the result is like the widest of them."""
    given = [held(x) for x in operands]
    like = None if is_array else max(filter(_is_pandas, given), key=lambda x: x.ndim, default=None)

    def lined_up(x: Any) -> Any:
        if like is not None and like.ndim == 2 and axis in (0, "index") and np.ndim(x) == 1:
            return np.asarray(x, object)[:, None]
        if like is not None and _is_pandas(x):
            if set(x.axes[-1]) != set(like.axes[-1]):
                raise Unknown("it combines frames whose labels differ")
            x = x.reindex(like.axes[-1], axis=x.ndim - 1)
        array = np.asarray(x, None if isinstance(x, (np.ndarray, np.generic)) or _is_pandas(x) else object)
        return np.fromiter(array.flat, object, array.size).reshape(array.shape)  # which keeps NumPy's own types

    def applied(*elements: Any) -> Any:
        y = function(*elements)
        is_nullable = keeps_na and any(isinstance(one, Value) and one.is_nullable for one in elements)
        return replace(y, is_nullable=is_nullable) if isinstance(y, Value) else y

    y = np.frompyfunc(applied, len(given), 1)(*map(lined_up, given))
    if like is None:
        return traced(y)
    return Traced(type(like)(y, like.index, like.columns, object) if like.ndim == 2 else type(like)(y, like.index, object, like.name))


def _ufunc(function: Any, *operands: Any, **options: Any) -> Any:
    return each(functools.partial(values.apply, function), *operands, **options)


class _Indexer:
    """Is a Traced's own brackets, its loc or its iloc."""

    def __init__(self, owner: "Traced", brackets: Any) -> None:
        self._owner, self._brackets = owner, brackets

    def __getitem__(self, key: Any) -> Any:
        if any(isinstance(part, Traced) for part in (key if type(key) is tuple else [key])):
            raise Unknown("it picks rows by their values")
        return traced(self._brackets[held(key)])

    def __setitem__(self, key: Any, value: Any) -> None:
        mask, *rest = key if type(key) is tuple else [key]
        if isinstance(mask, Traced):
            key = (slice(None), *rest) if rest else slice(None)
            old = self[key]
            value = each(values.where, mask if mask.ndim == old.ndim or _is_pandas(old.held) else mask[:, None], value, old, axis=0)
        if isinstance(self._owner.held, np.ndarray):  # An array keeps its type.
            value = each(lambda new, old: values.converted(new, old.dtype), value, self[key], is_array=True)
        self._brackets[held(key)] = held(value)


class Traced:
    held: Any
    __pandas_priority__ = 5000  # So pandas leaves an operator to this class, as __array_ufunc__ makes NumPy do.
    __hash__ = None  # type: ignore[assignment]

    def __init__(self, held: Any) -> None:
        vars(self)["held"] = held

    @property  # type: ignore[misc]
    def __class__(self) -> Any:
        """A function may ask whether it was given a frame."""
        return float if isinstance(self.held, Value) else type(self.held)

    def __getattr__(self, name: str) -> Any:
        if name in ("loc", "iloc") and _is_pandas(self.held):
            return _Indexer(self, getattr(self.held, name))
        if name in _MOVES or _is_pandas(self.held) and name in self.held.axes[-1] and not hasattr(type(self.held), name):
            found = getattr(self.held, name)
            return moving(found) if callable(found) else traced(found)
        if name == "dtype" and hasattr(self.held, name) and isinstance(one := np.asarray(self.held, object).flat[0], Value) and one.dtype.kind != "O" and not one.is_nullable:
            return one.dtype
        if name in _OPERATORS and _is_pandas(self.held):
            return lambda other, axis=None: _ufunc(_OPERATORS[name], self, other, axis=axis)
        if name[:1] == "r" and name[1:] in _OPERATORS and _is_pandas(self.held):
            return lambda other, axis=None: _ufunc(_OPERATORS[name[1:]], other, self, axis=axis)
        if name in ("toarray", "todense") and isinstance(self.held, np.ndarray):  # A sparse matrix is traced as an array.
            return self.copy
        if name in _METHODS and (isinstance(self.held, Value) or hasattr(self.held, name)):
            return functools.partial(self._call, name)
        if name.startswith("_") or not hasattr(self.held, name) and not isinstance(self.held, Value):
            raise AttributeError(name)
        raise Unknown(f"it uses {name}")

    def _call(self, name: str, *args: Any, inplace: bool = False, **options: Any) -> Any:
        y = _METHODS[name](self, *args, **options)
        return self._become(y) if inplace else y

    def _become(self, y: "Traced") -> "Traced":
        if isinstance(self.held, Value):
            return y
        self[:] = y
        return self

    def __setattr__(self, name: str, value: Any) -> None:
        if name in ("columns", "index", "name"):
            setattr(self.held, name, value)
        elif name in getattr(self.held, "columns", ()):
            self[name] = value
        else:
            raise Unknown(f"it sets {name}")

    def __getitem__(self, key: Any) -> Any:
        return _Indexer(self, self.held)[key]

    def __setitem__(self, key: Any, value: Any) -> None:
        _Indexer(self, self.held)[key] = value

    def __delitem__(self, key: Any) -> None:
        del self.held[key]

    def __len__(self) -> int:
        return len(self.held)

    def __iter__(self) -> Iterator[Any]:
        return map(traced, self.held)

    def __contains__(self, label: Any) -> bool:
        if not _is_pandas(self.held):
            raise Unknown("it looks for a value among the rows")
        return label in self.held

    def __bool__(self) -> bool:
        raise Unknown("it branches on a value, where np.where would do")

    def __array__(self, *args: Any, **options: Any) -> Any:
        raise Unknown("it hands its columns to code that prepare doesn't know")

    __float__ = __int__ = __index__ = __str__ = __format__ = __array__

    def __array_ufunc__(self, function: Any, method: str, *operands: Any, out: Any = None, where: Any = True, **options: Any) -> Any:
        if function is np.matmul and method == "__call__" and out is None:
            return _dot(*operands)
        if method != "__call__" or options or where is not True and out is None:
            raise Unknown(f"it calls {function.__name__} in a way that prepare doesn't know")
        frames = [x for x in held(operands) if _is_pandas(x) and x.ndim == 2]
        if function in (np.maximum, np.minimum) and frames and function(type(frames[0])([[1]], dtype=np.float32), 0.5).dtypes.iloc[0] == np.float64:
            operands = tuple(np.array(x) if type(x) in (int, float) else x for x in operands)  # pandas does so, which widens float32.
        y = _ufunc(function, *operands)
        if out is None:
            return y
        y = y if where is True else each(values.where, where, y, out[0])
        if not isinstance(out[0], Traced):
            raise Unknown(f"it has {function.__name__} write into an array that is not made like its columns")
        return out[0]._become(y)

    def __array_function__(self, function: Any, types: Any, args: Any, options: Any) -> Any:
        if (name := function.__name__) in _MOVING_FUNCTIONS:
            return moving(function)(*args, **options)
        if name not in _FUNCTIONS:
            raise Unknown(f"it calls {name}")
        out, options = options.get("out"), {key: value for key, value in options.items() if key != "out"}
        y = _FUNCTIONS[name](*args, **options)
        return y if out is None else out._become(y)

    def __neg__(self) -> Any:
        return _ufunc(np.negative, self)

    def __abs__(self) -> Any:
        return _ufunc(np.abs, self)

    def __invert__(self) -> Any:
        return _ufunc(np.invert, self)

    def __round__(self, decimals: int = 0) -> Any:
        if isinstance(self.held, Value):
            raise Unknown("it calls Python's round, which is not NumPy's")
        return _round(self, decimals)

    def __matmul__(self, other: Any) -> Any:
        return _dot(self, other)


for _name, _function in _OPERATORS.items():
    setattr(Traced, f"__{_name}__", lambda self, other, function=_function: _ufunc(function, self, other))
    setattr(Traced, f"__r{_name}__", lambda self, other, function=_function: _ufunc(function, other, self))
    setattr(Traced, f"__i{_name}__", lambda self, other, function=_function: self._become(_ufunc(function, self, other)))


def _by_column(x: Traced, given: Any, method: Callable[[Any, Any], Any]) -> Any:
    """Applies a method to the columns that a mapping has, each with its own argument."""
    y = x.copy()
    for label in (label for label in x.columns if label in given):
        y[label] = method(x[label], given[label])
    return y


def _fillna(x: Traced, value: Any) -> Any:
    is_by_column = x.ndim == 2 and (isinstance(value, Mapping) or _is_pandas(held(value)) and value.ndim == 1)
    if isinstance(value, Mapping) and not is_by_column:
        raise Unknown("it fills gaps by their rows' labels")
    return _by_column(x, value, _fillna) if is_by_column else each(values.filled, x, value)


def _replace(x: Traced, to_replace: Any, value: Any = ...) -> Any:
    if isinstance(to_replace, Mapping) and x.ndim == 2 and (value is not ... or any(isinstance(part, Mapping) for part in to_replace.values())):
        return _by_column(x, to_replace, lambda column, old: _replace(column, old, value))
    if not isinstance(to_replace, Mapping):
        if value is ... or isinstance(value, Mapping):
            raise Unknown("it calls replace in a way that prepare doesn't know")
        olds = list(to_replace) if isinstance(to_replace, (list, tuple)) else [to_replace]
        to_replace = dict(zip(olds, value, strict=True) if isinstance(value, (list, tuple)) else ((old, value) for old in olds))
    return each(lambda one: values.mapped(one, to_replace, keeps_others=True), x)


def _as_double(one: Any) -> Any:
    """Unlike == and replace, isin and map compare a float32 with a constant's double."""
    return values.converted(one, np.float64) if isinstance(one, Value) and one.dtype == np.float32 else one


def _map(x: Traced, function: Any) -> Any:
    if callable(function):
        return each(held(function), x)
    if type(function) is not dict and not _is_pandas(function):  # Another mapping may have a default.
        raise Unknown(f"it maps by a {type(function).__name__}")
    return each(lambda one: values.mapped(_as_double(one), dict(function), keeps_others=False), x)


def _apply(x: Traced, function: Any, axis: Any = 0) -> Any:
    if not callable(function):
        raise Unknown(f"it applies {function!r}")
    return _map(x, function) if x.ndim == 1 else traced(x.held.apply(held(function), axis=axis))


def _clip(x: Any, lower: Any = None, upper: Any = None, *, axis: Any = None, **names: Any) -> Any:
    """pandas leaves a value as it is if its limit is a gap, and NumPy doesn't."""
    if unknown := names.keys() - {"min", "max", "a_min", "a_max"}:
        raise Unknown(f"it clips with {min(unknown)}=")
    for function, limit in (np.maximum, names.get("min", names.get("a_min", lower))), (np.minimum, names.get("max", names.get("a_max", upper))):
        if limit is not None:
            x = _ufunc(function, x, each(lambda end, one: values.filled(end, one), limit, x, axis=axis) if _is_pandas(held(x)) else limit, axis=axis)
    return x


def _round(x: Any, decimals: Any = 0) -> Any:
    return _by_column(x, decimals, _round) if isinstance(decimals, Mapping) else each(lambda one: values.rounded(one, decimals), x)


def _astype(x: Traced, dtype: Any, copy: bool = True) -> Any:
    return _by_column(x, dtype, _astype) if isinstance(dtype, Mapping) else each(lambda one: values.converted(one, dtype), x, keeps_na=False)


def _isin(x: Any, given: Any) -> Any:
    if isinstance(given, (Mapping, Traced)):
        raise Unknown("it looks for values in a frame or a mapping")
    return each(lambda one: values.is_among(_as_double(one), list(given)), x)


def isna(x: Any) -> Any:
    return _isin(x, [np.nan])


def _where(x: Traced, cond: Any, other: Any = np.nan, *, axis: Any = None) -> Any:
    return each(values.where, cond(x) if callable(cond) else cond, x, other(x) if callable(other) else other, axis=axis)


def _choice(condition: Any, yes: Any, no: Any) -> Any:
    return each(values.where, condition, yes, no, is_array=True)


def _select(condlist: Any, choicelist: Any, default: Any = 0) -> Any:
    return functools.reduce(lambda y, pair: _choice(pair[0], pair[1], y), reversed(list(zip(condlist, choicelist, strict=True))), default)


def _nan_to_num(x: Any, nan: float = 0.0, posinf: float | None = None, neginf: float | None = None) -> Any:
    def of(one: Value) -> Any:
        most = float(np.finfo(one.dtype if one.dtype.kind == "f" else float).max)
        ends = {np.inf: most if posinf is None else posinf, -np.inf: -most if neginf is None else neginf}
        return values.filled(values.mapped(one, ends, keeps_others=True), nan)

    return each(of, x, is_array=True)


def _reduce(name: str, x: Any, axis: Any = None, skipna: bool | None = None, keepdims: bool = False) -> Any:
    """Only the columns of a row may be reduced. pandas skips gaps, and NumPy doesn't."""
    x = held(x)
    array = np.asarray(x, object)
    if not (array.ndim == 2 and len(array) == 1 and axis in (1, -1, "columns") or array.ndim == 1 and _is_pandas(x) and len(array) > 1):
        raise Unknown(f"it takes the {name} of several rows")
    parts: list[Any] = [traced(part) for part in array.flat]
    y: Any
    skips = _is_pandas(x) if skipna is None else skipna
    if name in ("any", "all"):
        join: Any = np.logical_or if name == "any" else np.logical_and
        y = functools.reduce(join, [_choice(isna(part), name == "all", part) if skips else part for part in parts], name == "all")
    elif name in ("max", "min"):
        y = functools.reduce(lambda a, b: (np.maximum if name == "max" else np.minimum)(*((each(values.filled, a, b), each(values.filled, b, a)) if skips else (a, b))), parts)
    else:
        terms = [each(values.filled, part * 1, int(name == "prod")) if skips else part * 1 for part in parts]
        y = functools.reduce(operator.mul if name == "prod" else operator.add, terms)
        y = y / (sum(_choice(isna(part), 0, 1) for part in parts) if skips else len(parts)) if name == "mean" else y
    if array.ndim == 1:
        return y
    column = np.array([held(y)], object)
    return traced(type(x.iloc[:, 0])(column, x.index, object) if _is_pandas(x) else column[:, None] if keepdims else column)


def _dot(x: Any, weights: Any) -> Any:
    if isinstance(weights, Traced) or _is_pandas(weights) or x.ndim != 2:
        raise Unknown("it multiplies matrices in a way that prepare doesn't know")
    rows = traced(np.asarray(held(x), object))
    sums = [_reduce("sum", rows * column, 1) for column in np.atleast_2d(np.transpose(weights))]
    return sums[0] if np.ndim(weights) == 1 else np.column_stack(sums)


def _to_numpy(x: Traced, dtype: Any = None, copy: bool = False) -> Any:
    return moving(np.array)(x, dtype=dtype)


def _eval(x: Traced, expr: str) -> Any:
    """Takes arithmetic, which pandas reads as Python does."""
    for line in expr.strip().splitlines():
        if not (match := re.fullmatch(r"\s*(?:(\w+)\s*=)?((?:[\w\s()+*/-]|\.\d)+)", line)) or re.search(r"\w\s*\(", match[2]):
            raise Unknown(f"it evaluates {line.strip()!r}")
        y = eval(match[2].strip(), {"__builtins__": {}}, dict(x.items()))
        x = x.assign(**{match[1]: y}) if match[1] else y
    return x


def _cumsum(x: Traced, axis: Any = None) -> Any:
    if not _is_pandas(x.held):
        return np.column_stack([_reduce("sum", x[:, : k + 1], axis) for k in range(x.shape[1])])
    return x.assign(**{label: _reduce("sum", x.iloc[:, : k + 1], axis).mask(x[label].isna()) for k, label in enumerate(x.columns)})


def _diff(x: Any, axis: int = -1) -> Any:
    if axis not in (1, -1):
        raise Unknown("it takes differences of rows")
    return _to_numpy(x)[:, 1:] - _to_numpy(x)[:, :-1]


def _like(value: Any, x: Any, dtype: Any = None) -> Any:
    """Returns an array of constants that what is traced can be written into."""
    return each(lambda one: values.converted(values.where(values.is_among(one, []), value, value), dtype or one.dtype), x, is_array=True)


_REDUCTIONS = {name: functools.partial(_reduce, name) for name in ("sum", "prod", "mean", "max", "min", "any", "all")}
_METHODS: dict[str, Callable[..., Any]] = _REDUCTIONS | {
    "fillna": _fillna, "replace": _replace, "map": _map, "apply": _apply, "transform": _apply, "clip": _clip, "round": _round, "astype": _astype, "abs": abs, "dot": _dot,
    "isin": _isin, "isna": isna, "isnull": isna, "notna": lambda x: ~isna(x), "notnull": lambda x: ~isna(x), "between": lambda x, left, right: (x >= left) & (x <= right),
    "to_numpy": _to_numpy, "eval": _eval, "cumsum": _cumsum,
    "where": _where, "mask": lambda x, cond, other=np.nan, axis=None: _where(x, ~(cond(x) if callable(cond) else cond), other, axis=axis),
}  # fmt: skip
_FUNCTIONS: dict[str, Callable[..., Any]] = _REDUCTIONS | {
    "where": _choice, "select": _select, "clip": _clip, "round": _round, "around": _round, "nan_to_num": _nan_to_num, "dot": _dot, "diff": _diff, "cumsum": _cumsum,
    "isin": lambda x, given: _isin(traced(np.asarray(held(x), object)), [value for value in np.ravel(given) if not _is_missing(value)]),
    "average": lambda x, axis=None: _reduce("mean", x, axis, skipna=False), "empty_like": functools.partial(_like, 0),
    "zeros_like": functools.partial(_like, 0), "ones_like": functools.partial(_like, 1), "full_like": lambda x, value, dtype=None: _like(value, x, dtype),
}  # fmt: skip
