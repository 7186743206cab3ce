"""How far the proved outputs are from the float model's."""

from collections.abc import Mapping
from dataclasses import dataclass, field

import numpy as np

from .graph import Array

MAX_ERROR = 0.05
MAX_WORST_ERROR = 0.2
MAX_COLUMNS = 256  # of an output whose columns are each measured alone; a wider one, such as an embedding, is used as a whole
MIN_GROUP = 5  # the fewest rows that are measured apart from the others
MAX_AUC_LOSS = 0.002
MIN_AGREEMENT = 0.95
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
    """The share of the classes or tokens that are the float model's."""
    float_auc: float | None = None
    auc: float | None = None
    worst: float | None = None
    """The error over the spread in the worst column, of all its rows or of a typical one. Large values can't hide in this
    what happens to small ones."""
    small: float | None = None
    """The error over the size in the worst column, of the rows in which an input or a last sum is far smaller than in others."""

    def misses(self, strictness: float = 1, of_spread: float = MAX_ERROR) -> list[str]:
        misses = []
        for error, what, most in ((self.error, "size", MAX_ERROR), (self.error_over_spread, "spread", of_spread)):
            if error is not None and not error <= most / strictness:
                misses.append(f"its error is {error:.1%} of its {what}, which is over {most:.0%}")
        if self.worst is not None and not self.worst <= MAX_WORST_ERROR * of_spread / MAX_ERROR / strictness:
            misses.append(f"in some column, or in its typical rows, the error is {self.worst:.1%} of the spread")
        if self.small is not None and not self.small <= of_spread / strictness:
            misses.append(f"where an input or a sum is small, the error is {self.small:.1%} of the size, which is over {of_spread:.0%}")
        if self.agreement is not None and 1 - self.agreement > (1 - MIN_AGREEMENT) / strictness:
            misses.append(f"only {self.agreement:.1%} of its values are the float model's")
        if (
            self.auc is not None
            and self.float_auc is not None
            and abs(self.auc - self.float_auc) > MAX_AUC_LOSS / strictness
        ):
            misses.append(f"its AUC moved by {self.auc - self.float_auc:+.4f}, which is over {MAX_AUC_LOSS}")
        return misses

    def is_as_good_as(self, other: "Accuracy") -> bool:
        """Allows for chance, and for errors that are too small to matter."""
        if self.error_over_spread is None or other.error_over_spread is None:
            return (self.agreement or 0) >= (other.agreement or 0) - 0.002
        if (self.worst or 0) > max(2 * (other.worst or 0), MAX_WORST_ERROR / 10):
            return False
        if (self.small or 0) > max(2 * (other.small or 0), MAX_ERROR / 10):
            return False
        return self.error_over_spread <= max(1.25 * other.error_over_spread, 1e-4) and not self.misses()[len(other.misses()) :]

    def __str__(self) -> str:
        if self.error is None:
            return f"{self.agreement:.2%} of its values are the float model's"
        text = f"relative RMS error {self.error:.3%}, or {self.error_over_spread:.3%} of its spread"
        return text if self.auc is None else f"{text}; AUC {self.auc:.4f}, and {self.float_auc:.4f} in floats"


@dataclass(frozen=True)
class Report:
    """What preparing a model lost, measured on the outputs that sliceproof proves."""

    outputs: Mapping[str, Accuracy]
    bits: int
    """The most bits that an activation has, apart from the last activations."""
    calibrated: int
    held_out: int
    """The samples that the figures are of. None of them was calibrated on."""
    notes: list[str] = field(default_factory=list)
    original: Mapping[str, Accuracy] = field(default_factory=dict)
    """For a file that was quantized already, the accuracy against that file's own outputs in ONNX Runtime."""
    saturated: int = 0
    """The held-out samples whose results are marked as saturated."""

    @property
    def misses(self) -> list[str]:
        """The ways in which the model is less accurate than a prepared model should be."""
        return [f"{name}: {miss}" for name, accuracy in self.outputs.items() for miss in accuracy.misses()] + [
            f"{name}, against the original file: {miss}"
            for name, accuracy in self.original.items()
            for miss in accuracy.misses(of_spread=MAX_OF_ORIGINAL_SPREAD)
        ]

    @property
    def often_saturated(self) -> bool:
        """Whether so many ordinary results are marked that the mark tells little. They may be accurate all the same."""
        return self.saturated > MAX_SATURATED * self.held_out

    def __str__(self) -> str:
        lines = [
            f"Activations have up to {self.bits} bits, calibrated on {self.calibrated} samples. On {self.held_out} others:"
        ]
        lines += [f"  {name}: {accuracy}" for name, accuracy in self.outputs.items()]
        lines += [f"  {name}, against the original file: {accuracy}" for name, accuracy in self.original.items()]
        return "\n".join(lines + self.notes + [f"NOT ACCURATE: {miss}" for miss in self.misses])


def compare(expected: Array, proved: Array, labels: Array | None, groups: Array) -> Accuracy:
    """Compares two arrays that have a row for each request. Each column of groups picks rows to be measured apart too."""
    if expected.dtype.kind != "f":
        return Accuracy(agreement=float(np.mean(expected.astype(str) == proved.astype(expected.dtype).astype(str))))
    # An error in a probability's logarithm is a share of the probability already, however near 0 the logarithm is.
    least = float(any(_are_log_probabilities(expected, axis) for axis in range(1, expected.ndim)))
    expected, proved = (x.reshape(len(x), -1).astype(np.float64) for x in (expected, proved))
    error, size, spread = (
        float(np.sqrt(np.mean(x**2))) for x in (proved - expected, expected, expected - expected.mean(0))
    )
    aucs = [None, None] if labels is None else [_auc(scores, labels) for scores in (expected, proved)]
    return Accuracy(error / (size or 1), error / (spread or size or 1), None, aucs[0], aucs[1], *_worst(expected, proved, groups, least))


def _are_log_probabilities(x: Array, axis: int) -> bool:
    return x.shape[axis] > 1 and bool((np.abs(np.exp(np.minimum(x, 1)).sum(axis) - 1) < 1e-3).all())


def _worst(expected: Array, proved: Array, groups: Array, least: float) -> tuple[float, float]:
    """Returns an Accuracy's worst and small. In the latter no score's size counts as less than least."""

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
    # A group's scores may hardly differ, so they are held to their size.
    errors, sizes = (np.sqrt(groups[:, groups.sum(0) >= MIN_GROUP].T @ x) for x in (parts[0], np.maximum(parts[2], least**2)))
    return max(found), ratio(errors, sizes, sizes)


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
