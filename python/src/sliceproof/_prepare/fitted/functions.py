"""The function of a FunctionTransformer. It is called on one row of objects, which record what it does to them.

What passes the objects by, such as fillna, is not recorded. The comparison with predict then refuses the file.
"""

import numbers
import operator
from collections.abc import Callable
from typing import Any

import numpy as np

from ..graph import Unsupported
from .features import Coded, Feature, Graph, Matrix, Number, Source, Step

FUNCTIONS: dict[Any, list[Step]] = {
    np.log: [("Log", ())], np.log1p: [("Add", (1,)), ("Log", ())], np.log2: [("Log", ()), ("Div", (np.log(2),))], np.log10: [("Log", ()), ("Div", (np.log(10),))],
    np.exp: [("Exp", ())], np.expm1: [("Exp", ()), ("Sub", (1,))], np.sqrt: [("Sqrt", ())], np.abs: [("Abs", ())], np.negative: [("Neg", ())],
}  # fmt: skip
_OPERATORS = {"add": "Add", "sub": "Sub", "mul": "Mul", "truediv": "Div", "pow": "Pow"}


class _Value:
    """NumPy and pandas compute on objects by calling their operators, and their methods such as log."""

    def __init__(self, g: Graph, feature: Feature, dtype: Any) -> None:
        self.g, self.feature, self.dtype = g, feature, dtype

    def through(self, function: Callable[[Any], Any], steps: list[Step]) -> "_Value":
        return _Value(self.g, self.feature.through(lambda x: function(x.astype(self.dtype)), steps), self.dtype)

    def _tensor(self, other: Any, dtype: Any) -> Any:
        if not isinstance(other, _Value):
            return np.array(other, dtype)
        if isinstance(other.feature, Coded):
            return self.g.cast(self.g.dense([other.feature]), dtype)
        return self.g.numbers([other.feature], dtype)

    def combined(self, name: str, other: Any, is_first: bool) -> Any:
        if not isinstance(other, (_Value, numbers.Real)):
            return NotImplemented
        op = _OPERATORS[name]
        if not isinstance(other, _Value) and (is_first or op in ("Add", "Mul")):
            return self.through(lambda x: getattr(operator, name)(x, other), [(op, (float(other),))])
        is_single = all(each.dtype is np.float32 for each in (self, other) if isinstance(each, _Value))
        dtype = np.float32 if is_single else self.g.real
        operands = [self._tensor(each, dtype) for each in ((self, other) if is_first else (other, self))]
        return _Value(self.g, Number(Source(self.g.node(op, *operands), 0, 1, dtype)), dtype)

    def __abs__(self) -> "_Value":
        return self.through(np.abs, FUNCTIONS[np.abs])

    def __neg__(self) -> "_Value":
        return self.through(np.negative, FUNCTIONS[np.negative])

    def __bool__(self) -> bool:
        raise TypeError("it makes a choice")


for _function, _steps in FUNCTIONS.items():
    setattr(_Value, _function.__name__, lambda self, function=_function, steps=_steps: self.through(function, steps))
for _name in _OPERATORS:
    setattr(_Value, f"__{_name}__", lambda self, other, name=_name: self.combined(name, other, True))
    setattr(_Value, f"__r{_name}__", lambda self, other, name=_name: self.combined(name, other, False))


def transform(g: Graph, step: Any, x: Matrix, sample: Any) -> list[Feature]:
    # HistGradientBoosting passes its numbers through check_array.
    if step.func is None or getattr(getattr(step.func, "func", None), "__name__", "") == "check_array":
        return x.features
    dtypes = list(x.sample.dtypes) if hasattr(x.sample, "iloc") else [x.sample.dtype] * len(x.features)
    row: Any = np.array([[_Value(g, f, np.float32 if dtype == np.float32 else np.float64) for f, dtype in zip(x.features, dtypes, strict=True)]], object)
    if hasattr(x.sample, "iloc") and not step.validate:
        row = type(x.sample)(row, columns=x.sample.columns)
    name, reason = getattr(step.func, "__name__", step.func), "it gives a value that is no such function of the columns"
    g.doubts.add(f"the function {name} may do more than arithmetic")
    try:
        values = np.asarray(step.func(row, **step.kw_args or {}), object).ravel()
        if all(isinstance(value, _Value) for value in values):
            return [value.feature for value in values]
    except (TypeError, ValueError, AttributeError) as error:
        reason = f"{error!s:.200}"
    raise Unsupported(f"of the function {name}, prepare can follow only arithmetic, roots, exponentials and logarithms ({reason}): do that step before sending the request")
