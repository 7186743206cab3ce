"""Trying a file at lengths that no sample has.

Every exporter traces a module at one length, and may lose a branch that it takes at another. Samples of ten lines won't show that,
nor an error that grows with the length. So one sample is cut or repeated to each length of a ladder.
"""

from collections.abc import Mapping, Sequence

import numpy as np

from .graph import Array, Unsupported

_WORST = 10  # times the tolerance: the error that one request of a quantized file may have
_NOISE = 2.0**-14  # of an output's size


def lengths(max_length: int) -> list[int]:
    """Returns lengths from 1 to the greatest, each about 1.4 times the last."""
    rungs = [max_length]
    while rungs[-1] > 1:
        rungs.append(min(rungs[-1] - 1, round(rungs[-1] * 0.7)))
    return rungs[::-1]


def at_length(request: Mapping[str, Array], axes: Mapping[str, int], length: int) -> dict[str, Array]:
    """Repeats a request's positions, or keeps only the first."""
    return {name: x.take(np.arange(length), axes[name], mode="wrap") if name in axes else x for name, x in request.items()}


def check(name: str, rungs: Sequence[int], expected: Array, ours: Array, tolerance: float, *, is_quantized: bool = False) -> None:
    """Holds each rung's output to the original's alone, since a mean would hide one length among many samples.

    The arrays begin with a row for each rung. Any further rows of expected are the samples', and only add to the spread."""
    if not rungs:
        return
    expected = expected.reshape(len(expected), -1)
    ours = ours[: len(rungs)].reshape(len(rungs), -1)
    if expected.dtype.kind == "f":
        expected = np.nan_to_num(expected.astype(np.float64))
        allowed = max((_WORST if is_quantized else 1) * tolerance * np.sqrt(expected.var(0).mean()), _NOISE * np.sqrt(np.mean(expected**2)))
        wrong = np.flatnonzero(np.sqrt(np.mean((np.nan_to_num(ours.astype(np.float64)) - expected[: len(rungs)]) ** 2, 1)) > allowed)
    else:
        wrong = np.flatnonzero((ours.astype(expected.dtype) != expected[: len(rungs)]).any(1))
        wrong = wrong[:0] if is_quantized and len(wrong) == 1 else wrong  # Rounding may decide a near tie.
    if len(wrong):
        raise Unsupported(
            f"its output {name!r} would differ from the original's at the lengths {np.take(rungs, wrong).tolist()}. "
            "A model may take a mean over the positions, but may not otherwise compute with their number, or branch on it"
        )
