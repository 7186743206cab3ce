"""Making requests of lengths that no sample has.

Samples of ten lines won't show an error that grows with the length, nor a rule for late lines. So there are requests for each rung of a ladder.
"""

from collections.abc import Iterable, Mapping, Sequence

import numpy as np

from .comparison import Kind, Model, Trials
from .graph import Array
from .preparation import Request

_MAX_CONSTANTS = 8


def lengths(max_length: int, constants: Iterable[float] = ()) -> list[int]:
    """Returns lengths from 1 to the greatest, each about 1.4 times the last, and those at and beside some of a model's constants."""
    rungs = [max_length]
    while rungs[-1] > 1:
        rungs.append(min(rungs[-1] - 1, round(rungs[-1] * 0.7)))
    whole = [int(c) for c in constants if c % 1 == 0 and 2 < c <= max_length][:_MAX_CONSTANTS]
    return sorted({*rungs, *(min(c + step, max_length) for c in whole for step in (-1, 0, 1))})


def at_length(request: Request, axes: Mapping[str, int], length: int) -> dict[str, Array]:
    """Repeats a request's positions, or keeps only the first."""
    return {name: x.take(np.arange(length), axes[name], mode="wrap") if name in axes else x for name, x in request.items()}


def length_of(request: Request, axes: Mapping[str, int]) -> int:
    return next(int(request[name].shape[axis]) for name, axis in axes.items())


def requests(samples: Sequence[Request], axes: Mapping[str, int], rungs: Iterable[int]) -> list[Request]:
    """Makes a request of each length. It begins as some sample does, and goes on with the positions of others, since a repeat has the same maximum."""
    random, made = np.random.default_rng(0), list[Request]()
    for n in rungs:
        parts, missing = [], n
        while missing > 0:
            parts.append(samples[int(random.integers(len(samples)))])
            missing -= length_of(parts[-1], axes)
        made.append(at_length({**parts[0], **{name: np.concatenate([part[name] for part in parts], axis) for name, axis in axes.items()}}, axes, n))
    return made


def trials(samples: Sequence[Request], axes: Mapping[str, int], rungs: Sequence[int], model: Model) -> list[Trials]:
    return [Trials.of(f"requests of the length {n}", Kind.ODD, [each], model) for n, each in zip(rungs, requests(samples, axes, rungs), strict=True)]
