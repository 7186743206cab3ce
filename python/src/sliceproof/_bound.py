"""Bound columns: inputs of strings that the model doesn't read, and that a receipt's input commitment covers all the same."""

import datetime
import numbers
from decimal import Decimal
from typing import Any

import numpy as np

from ._categories import value_of


def spelled(value: Any) -> Any:
    """Returns the string that is bound for a number or a time. Package csvinput spells those of a Parquet file alike."""
    value = value_of(value)
    if isinstance(value, np.datetime64):
        value = value.astype("datetime64[us]").item()
    if isinstance(value, (bool, np.bool_)):
        return str(value).lower()
    if isinstance(value, numbers.Integral) and not isinstance(value, np.timedelta64):
        return str(value)
    if isinstance(value, (float, np.floating)):
        return np.format_float_positional(float(value), trim="-")
    if isinstance(value, Decimal):
        return f"{value:f}"
    if isinstance(value, datetime.datetime):
        time = value.astimezone(datetime.timezone.utc) if value.tzinfo else value
        text = time.date().isoformat() + f" {time:%H:%M:%S.%f}".rstrip("0").rstrip(".")
        return text + "Z" if value.tzinfo else text.removesuffix(" 00:00:00")
    return value.isoformat() if isinstance(value, datetime.date) else value
