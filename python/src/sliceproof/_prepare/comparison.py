"""Holding a file in floats to the original, on the samples."""

import contextlib
from dataclasses import replace

import numpy as np
from onnxruntime.capi import onnxruntime_pybind11_state as runtime  # type: ignore[import-untyped]

from . import doubles
from .graph import Array, Unsupported
from .preparation import Preparation
from .report import Accuracy, misses

CURES = "It helps to centre large columns, and to leave out components that have no variance"
_FAINT = 1e-6  # ONNX Runtime's own Sigmoid, Tanh and Erf are off by some tenths of this, however small their results are
_JUMP = 0.1  # of an output's spread: a score that is further off is another answer
_MOST_SHARE, _MOST_COUNT = 0.25, 10  # A model is refused if the samples with another answer are over both.


def compared(p: Preparation, original: list[Array], proved: list[Array], rows: Array, tolerance: float) -> tuple[dict[str, Accuracy], int]:
    """Returns each output's accuracy against the original's float32 run, and the number of samples with another answer.

    It raises Unsupported for a misreading, and if last bits decide too many samples."""
    if faults := _unexplained(p, original, proved, rows, tolerance):
        raise Unsupported(f"prepare may have misread it, since last bits don't explain how the new file differs. {'; '.join(faults)}. A greater tolerance= writes the file anyway")
    differing = int(np.any([_is_other_answer(theirs, ours) for theirs, ours in zip(original, proved, strict=True)], 0).sum())
    if differing > _MOST_COUNT and differing > max(_MOST_SHARE, tolerance) * len(rows):
        raise Unsupported(
            f"float32's own rounding decides its outputs: {differing} of {len(rows)} samples get another answer than from the original in ONNX Runtime. "
            f"{CURES}. With tolerance=1 the file is written anyway"
        )
    # The root of a sum that has cancelled may be NaN only in the original. That is another answer, and has no error to measure.
    measurable = [np.where(np.isfinite(theirs), theirs, ours.reshape(theirs.shape)) if theirs.dtype.kind == "f" else theirs for theirs, ours in zip(original, proved, strict=True)]
    return p.accuracies(measurable, proved, rows), differing


def _is_other_answer(theirs: Array, ours: Array) -> Array:
    if theirs.dtype.kind != "f":
        return doubles.distances(theirs, ours) > 0
    scores = ours.reshape(len(ours), -1).astype(np.float64)
    # An output that is nearly constant is held to its size.
    return np.asarray(doubles.distances(theirs, ours) > max(_JUMP * scores.std(0).max(), np.abs(scores).max() / 1000, _FAINT))


def _unexplained(p: Preparation, original: list[Array], proved: list[Array], rows: Array, tolerance: float) -> list[str]:
    """Lists the outputs that miss the tolerance, once the differences that last bits explain are left out."""

    def missed(expected: list[Array]) -> list[str]:
        # A few rows say nothing of one column's spread.
        measured = p.accuracies(expected, proved, rows).items()
        return misses({name: replace(each, worst=0) for name, each in measured if each.greatest is None or not each.greatest <= _FAINT}, tolerance)

    if not (faults := missed(original)) or not p.original:
        return faults
    # If ONNX Runtime can't run the copy, nothing more is explained.
    with contextlib.suppress(runtime.Fail, runtime.InvalidArgument, runtime.InvalidGraph, runtime.NotImplemented, runtime.RuntimeException):
        copies = p.inputs[0].fixed_batch
        shaken = doubles.InDoubles(p.model, p.feeds(rows[0], copies), is_shaken=True)
        for expected in doubles.explained(original, proved, lambda some: p.run(shaken, rows[some], copies)):
            if not (faults := missed(expected)):
                break
    return faults
