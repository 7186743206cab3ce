"""How far the proved outputs are from the float model's."""

from collections.abc import Mapping
from dataclasses import dataclass, field

import numpy as np

from .graph import Array

WORST = 4  # times the tolerance: the error that one column, or its typical rows, may have
_NOISE = 2.0**-18  # of an output's size: two engines of float32 can differ by so much
MAX_COLUMNS = 256  # of an output whose columns are each measured alone; a wider one, such as an embedding, is used as a whole
MIN_GROUP = 5  # the fewest rows that are measured apart from the others
MAX_SATURATED = 0.2  # the share of ordinary requests that may be marked, if the mark is still to tell anything
# A file that was quantized already rounds its activations, and prepare leaves that out. It can be a sixth of the spread.
MAX_OF_ORIGINAL_SPREAD = 0.25


@dataclass(frozen=True)
class Accuracy:
    """The accuracy of one output. A class or a token has only an agreement."""

    error: float | None = None
    """The RMS error, over the RMS of the float model's outputs."""
    error_over_spread: float | None = None
    """The RMS error, over that of the best constant answer. At 1, the proved outputs say nothing."""
    agreement: float | None = None
    """The share of the classes or tokens that are the float model's. For scores, that of the rows with the same greatest."""
    float_auc: float | None = None
    auc: float | None = None
    worst: float | None = None
    """The error over the spread in the worst column, of all its rows or of a typical one. Large values can't hide in this
    what happens to small ones."""
    greatest: float | None = None
    """The greatest difference of any value from the float model's."""
    cosine: float | None = None
    """For a wide output, such as an embedding, the mean cosine of a request's values and the float model's."""

    def misses(self, tolerance: float) -> list[str]:
        if self.error is None or self.error_over_spread is None or self.worst is None:
            return [f"only {self.agreement:.1%} of its values are the float model's"] * (1 - (self.agreement or 0) > tolerance + 1e-9)
        if not (self.error_over_spread <= tolerance or self.error <= _NOISE):
            return [f"its error is {self.error_over_spread:.2%} of its spread, and the tolerance is {tolerance:.2%}"]
        if not self.worst <= WORST * tolerance:
            return [f"in some column, or in its typical rows, the error is {self.worst:.1%} of the spread, which is over {WORST} times the tolerance"]
        return []

    def is_as_good_as(self, other: "Accuracy") -> bool:
        """Allows for chance, and for errors that are too small to matter."""
        if self.error_over_spread is None or other.error_over_spread is None:
            return (self.agreement or 0) >= (other.agreement or 0) - 0.002
        is_worse_somewhere = (self.worst or 0) > max(2 * (other.worst or 0), 0.02)
        return not is_worse_somewhere and self.error_over_spread <= max(1.25 * other.error_over_spread, 1e-4)

    def __str__(self) -> str:
        if self.error is None:
            return f"{self.agreement:.2%} of its values are the float model's"
        text = f"greatest difference {self.greatest:.2g}; relative RMS error {self.error:.3%}, or {self.error_over_spread:.3%} of its spread"
        text += "" if self.agreement is None else f"; the same greatest value in {self.agreement:.2%}"
        text += "" if self.cosine is None else f"; cosine {self.cosine:.6f}"
        return text if self.auc is None else f"{text}; AUC {self.auc:.4f}, and {self.float_auc:.4f} in floats"


@dataclass(frozen=True)
class Report:
    """How a prepared model compares with the original, measured on the outputs that sliceproof proves."""

    outputs: Mapping[str, Accuracy]
    bits: int | None
    """The most bits that an activation has, apart from the last activations, or None if nothing is quantized."""
    calibrated: int
    held_out: int
    """The samples that the figures are of. None of them was calibrated on."""
    notes: list[str] = field(default_factory=list)
    original: Mapping[str, Accuracy] = field(default_factory=dict)
    """For a file that was quantized already, the accuracy against that file's own outputs in ONNX Runtime."""
    saturated: int = 0
    """The held-out samples whose results are marked as saturated."""
    row_cost: float = 0
    """An estimate of the core-seconds that each row adds to the proof of a batch."""
    differing: int = 0
    """In floats, the samples to which the original's float32 run gives another label, or a score that is a tenth of its spread away."""

    @property
    def misses(self) -> list[str]:
        """Is empty, since prepare writes no model that misses its tolerance."""
        return []

    @property
    def often_saturated(self) -> bool:
        """Whether so many ordinary results are marked that the mark tells little. They may be accurate all the same."""
        return self.saturated > MAX_SATURATED * self.held_out

    def __str__(self) -> str:
        if self.bits is None:
            lines = [f"Nothing is quantized. Against ONNX Runtime, on {self.held_out} samples:"]
        else:
            lines = [f"Activations have up to {self.bits} bits, calibrated on {self.calibrated} samples. On {self.held_out} others:"]
        lines += [f"  {name}: {accuracy}" for name, accuracy in self.outputs.items()]
        lines += [f"  {name}, against the original file: {accuracy}" for name, accuracy in self.original.items()]
        return "\n".join([*lines, f"Each row adds about {self.row_cost:.2g} core-seconds to a proof.", *self.notes])


def misses(outputs: Mapping[str, Accuracy], tolerance: float) -> list[str]:
    return [f"{name}: {miss}" for name, accuracy in outputs.items() for miss in accuracy.misses(tolerance)]


def compare(expected: Array, proved: Array, labels: Array | None) -> Accuracy:
    """Compares two arrays that have a row for each request."""
    if expected.dtype.kind != "f":
        return Accuracy(agreement=float(np.mean(expected.astype(str) == proved.astype(expected.dtype).astype(str))))
    agreement = float(np.mean(expected.argmax(-1) == proved.argmax(-1))) if expected.ndim > 1 and expected.shape[-1] > 1 else None
    expected, proved = (x.reshape(len(x), -1).astype(np.float64) for x in (expected, proved))
    error, size, spread = (
        float(np.sqrt(np.mean(x**2))) for x in (proved - expected, expected, expected - expected.mean(0))
    )
    aucs = [None, None] if labels is None else [_auc(scores, labels) for scores in (expected, proved)]
    greatest, cosine = float(np.abs(proved - expected).max()), _cosine(expected, proved) if expected.shape[1] > MAX_COLUMNS else None
    return Accuracy(error / (size or 1), error / (spread or size or 1), agreement, aucs[0], aucs[1], _worst(expected, proved), greatest, cosine)


def _cosine(expected: Array, proved: Array) -> float:
    lengths = np.linalg.norm(expected, axis=1) * np.linalg.norm(proved, axis=1)
    return float(np.divide((expected * proved).sum(1), lengths, out=1.0 * (expected == proved).all(1), where=lengths > 0).mean())


def _worst(expected: Array, proved: Array) -> float:
    def ratio(errors: Array, spreads: Array, sizes: Array) -> float:
        scales = np.maximum(spreads, sizes / 1000)  # a column that is nearly constant is held to its size
        return float((errors[scales > 0] / scales[scales > 0]).max(initial=0))

    parts = [(proved - expected) ** 2, (expected - np.median(expected, 0)) ** 2, expected**2]
    if expected.shape[1] > MAX_COLUMNS:
        parts = [x.mean(1, keepdims=True) for x in parts]
    found = [ratio(*(np.sqrt(average(x, 0)) for x in parts)) for average in (np.mean, np.median)]
    # Where most scores are the same, as behind a Relu, the median says nothing of the others.
    others = parts[1] > 0
    for column in np.flatnonzero((others.sum(0) >= MIN_GROUP) & (others.mean(0) <= 0.5)):
        found.append(ratio(*(np.sqrt(np.median(x[others[:, column], column], keepdims=True)) for x in parts)))
    return max(found)


def _auc(scores: Array, labels: Array) -> float | None:
    """Returns the area under the ROC curve. With a column for each class, it is the mean of each class's against the rest."""
    classes, labels = np.unique(labels, return_inverse=True)
    if len(classes) < 2 or scores.shape[1] not in (len(classes), 1 if len(classes) == 2 else 0):
        return None
    areas = []
    for k in range(len(classes) == 2, len(classes)):
        column = scores[:, k - len(classes)]
        positive, negative = column[labels == k], np.sort(column[labels != k])
        areas.append(np.mean([np.searchsorted(negative, positive, side) for side in ("left", "right")]) / len(negative))
    return float(np.mean(areas))
