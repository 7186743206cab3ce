"""The rule for a categorical column of numbers, which has two meanings.

XGBoost and LightGBM are trained on such a column's codes, and scikit-learn's encoders on its values. An exported file takes plain
numbers either way, so a zone 7 whose code is 6 would be scored as another zone, with no mark. So the values are taken only where
the model looks them up, as they are, in a list of categories. Package csvinput has the same rule for Parquet files.
"""

import math
import numbers
from collections.abc import Iterable
from dataclasses import dataclass
from decimal import Decimal
from typing import Any

import numpy as np
from numpy.typing import NDArray


@dataclass(frozen=True)
class Category:
    """One value of a categorical column. It is no number, so that no path can take it for one unseen."""

    column: Any
    value: Any


def categories(column: Any, values: Iterable[Any]) -> list[Any]:
    """Returns a categorical column's values. Strings and gaps have one meaning, and stay as they are."""
    return [_category(column, value) for value in values]


def _category(column: Any, value: Any) -> Any:
    if isinstance(value, list):
        return categories(column, value)
    if isinstance(value, dict):  # a struct of Arrow
        return {name: _category(name, part) for name, part in value.items()}
    is_number = isinstance(value, (numbers.Real, Decimal, np.bool_)) and not math.isnan(value)
    return Category(column, value) if is_number else value


def value_of(value: Any) -> Any:
    return value.value if isinstance(value, Category) else value


def resolved(given: NDArray[Any], encoded: list[bool]) -> NDArray[Any]:
    """Puts values in place of an array's categories. encoded says, for each place in a row, whether the model looks that value up."""
    if given.dtype != object or Category not in set(map(type, given.flat)):
        return given
    for place, value in enumerate(given.flat):
        if isinstance(value, Category) and not encoded[place % len(encoded)]:
            raise TypeError(
                f"the column {value.column!r} is categorical, and the model's file doesn't say whether it takes the categories' codes or their values: "
                "give plain numbers, as the model was trained. XGBoost and LightGBM take codes, which are column.cat.set_categories(those_of_training).cat.codes "
                "with NaN for -1. For the values, give column.astype(float)"
            )
    return np.fromiter(map(value_of, given.flat), object, given.size).reshape(given.shape)
