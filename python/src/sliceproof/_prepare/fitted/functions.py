"""The function of a FunctionTransformer. It is called on one row of stand-ins, which record what it does to them (see tracing.py)."""

import builtins
import functools
import importlib
import sys
import types
from collections.abc import Callable
from typing import Any

import numpy as np

from ..graph import Unsupported
from . import demands, tracing
from .features import Coded, Feature, Graph, Matrix
from .values import Unknown, Value


class _Maker:
    """Stands for a function or a class that makes frames or arrays. Unlike the others, those never ask what they are given how to do that."""

    def __init__(self, real: Any) -> None:
        self._real = real

    def __call__(self, *args: Any, **options: Any) -> Any:
        if self._real in (np.array, np.asarray) and len(args) > 1:
            args, options = args[:1], options | {"dtype": args[1]}
        return tracing.moving(self._real)(*args, **options)

    def __getitem__(self, parts: Any) -> Any:
        return tracing.traced(self._real[tracing.held(parts)])

    def __instancecheck__(self, x: Any) -> bool:
        return isinstance(x, self._real)


class _Library:
    """Stands for NumPy or pandas in the function's own names."""

    def __init__(self, real: types.ModuleType) -> None:
        self._real = real

    def __getattr__(self, name: str) -> Any:
        return _stand_in(getattr(self._real, name), {})


def _is_library(x: Any) -> bool:
    return isinstance(x, types.ModuleType) and x.__name__ in ("numpy", "pandas")


def _holds_library(cell: types.CellType) -> bool:
    try:
        return _is_library(cell.cell_contents)
    except ValueError:  # The cell is empty.
        return False


def _stand_in(x: Any, done: dict[int, Any]) -> Any:
    """Returns what a name of the user's stands for while the function is traced. This only lets more be followed: a real function would raise Unknown.

    done has the names of each module that has been met."""
    pandas = sys.modules.get("pandas")
    if _is_library(x):
        return _Library(x)
    if any(x is maker for maker in (np.array, np.asarray, np.c_, *((pandas.DataFrame, pandas.Series, pandas.concat) if pandas else ()))):
        return _Maker(x)
    if pandas and (x is pandas.isna or x is pandas.notna):
        return lambda y: x(y) if not isinstance(y, tracing.Traced) else tracing.isna(y) if x is pandas.isna else ~tracing.isna(y)
    if isinstance(x, functools.partial):
        return functools.partial(_stand_in(x.func, done), *x.args, **x.keywords)
    if isinstance(x, types.MethodType):
        return types.MethodType(_stand_in(x.__func__, done), x.__self__)
    if not isinstance(x, types.FunctionType) or str(x.__module__).partition(".")[0] in ("numpy", "pandas", "scipy", "sklearn", *sys.stdlib_module_names):
        return x
    if (key := id(x.__globals__)) not in done:
        done[key] = {"__builtins__": vars(builtins) | {"__import__": lambda *args: _stand_in(__import__(*args), done)}}
        done[key] |= {name: _stand_in(value, done) for name, value in list(x.__globals__.items()) if name != "__builtins__"}
    cells = tuple(types.CellType(_Library(cell.cell_contents)) if _holds_library(cell) else cell for cell in x.__closure__ or ())
    copy = types.FunctionType(x.__code__, done[key], x.__name__, x.__defaults__, cells)
    copy.__kwdefaults__ = x.__kwdefaults__
    return copy


def columns_of(g: Graph, x: Matrix) -> list[Value]:
    """Returns each feature with the type that a step sees."""

    def seen(feature: Feature, dtype: Any) -> np.dtype[Any]:
        if not isinstance(feature, Coded) and feature.source.dtype is object:
            return np.dtype(object)
        return np.dtype(dtype.type if dtype.kind in "fiub" else np.float64)

    dtypes = list(x.sample.dtypes) if hasattr(x.sample, "iloc") else [x.sample.dtype] * len(x.features)
    return [Value(g, feature, seen(feature, dtype), is_nullable=str(getattr(dtype, "na_value", "")) == "<NA>") for feature, dtype in zip(x.features, dtypes, strict=True)]


def transform(g: Graph, step: Any, x: Matrix, sample: Any) -> list[Feature]:
    # HistGradientBoosting passes its numbers through check_array.
    is_check = str(getattr(getattr(step.func, "func", None), "__module__", "")).startswith("sklearn.") and step.func.func.__name__ == "check_array"
    if step.validate:
        demands.follow(g, x, functools.partial(importlib.import_module("sklearn.utils").check_array, accept_sparse=True))
    if step.func is None or is_check:
        return x.features
    row: Any = np.array([columns_of(g, x)], object)
    if hasattr(x.sample, "iloc") and not step.validate:
        row = type(x.sample)(row, columns=x.sample.columns)
    function: Callable[..., Any] = _stand_in(step.func, {})
    try:
        results = np.asarray(tracing.held(function(tracing.traced(row), **step.kw_args or {})), object).ravel()
        if not all(isinstance(value, Value) for value in results):
            raise Unknown("it gives a value that doesn't depend on the columns")
    except (Unknown, TypeError, ValueError, AttributeError, LookupError) as error:
        name = getattr(step.func, "__name__", step.func)
        raise Unsupported(f"of the function {name}, prepare can't follow every step ({error!s:.200}): do that step before sending the request") from None
    return [value.feature for value in results]
