"""Inputs whose length varies from claim to claim, as a note's tokens do. Such an input is an array of objects, with an array for each claim."""

from collections.abc import Callable, Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._objects import listed


def is_ragged(array: NDArray[Any]) -> bool:
    return array.dtype.kind == "O" and array.ndim == 1 and isinstance(array[0], np.ndarray)


def ragged(what: str, claims: Iterable[Any], convert: Callable[[Any], NDArray[Any]]) -> NDArray[Any]:
    """Converts the positions of all the claims together, so that they get one type."""
    lists = []
    for row, claim in enumerate(claims):
        if isinstance(claim, (str, bytes, dict)) or hasattr(claim, "columns") or not hasattr(claim, "__len__") or len(claim) == 0:
            raise ValueError(f"{what} must have a list or an array of one or more positions for each claim, and row {row} has {claim!r:.40}")
        lists.append(listed(what, claim))
    positions = convert([item for claim in lists for item in claim])
    return of_claims(np.split(positions, np.cumsum([len(claim) for claim in lists[:-1]], dtype=int)))


def of_claims(arrays: list[NDArray[Any]]) -> NDArray[Any]:
    return np.fromiter(arrays, object, len(arrays))


def rows_of(array: NDArray[Any], start: int, count: int = 1) -> NDArray[Any]:
    """Returns some claims as one plain array. Those of a ragged input must be equally long."""
    return np.stack(list(array[start : start + count])) if is_ragged(array) else array[start : start + count]
