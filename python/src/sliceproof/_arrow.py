"""Tables and arrays of pyarrow, which NumPy alone would misread."""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray


@dataclass(frozen=True)
class _Table:
    columns: list[str]
    arrays: list[Any]

    def __getitem__(self, label: str) -> Any:
        return from_arrow(self.arrays[self.columns.index(label)])

    def __len__(self) -> int:
        return len(self.arrays[0])

    def __array__(self, dtype: Any = None, copy: Any = None) -> NDArray[Any]:
        return np.stack([np.asarray(from_arrow(array), dtype) for array in self.arrays], axis=1)


def from_arrow(values: Any) -> Any:
    """Returns a table as a data frame, an array of categories as their values, and anything else as it is."""
    if hasattr(values, "iloc"):  # in pandas any label is an attribute
        return values
    if hasattr(values, "column_names") and hasattr(values, "columns"):
        return _Table(values.column_names, values.columns)
    if hasattr(getattr(values, "type", None), "index_type"):  # NumPy would get the last category in place of a null
        return values.cast(values.type.value_type)
    return values
