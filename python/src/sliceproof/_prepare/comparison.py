"""The one comparison: holding a new file to the model that it was made of, whatever kind of model that is.

The file is tried on the samples as they were given, and on requests that are made for the purpose (see made.py). Each is judged alone.

1. If the file refuses or marks a made request, nothing more is asked of that request.
2. If the model refuses a request, the file must refuse it or mark it.
3. Otherwise the file's outputs must be within the limit of the model's, unless last bits explain the difference (see doubles.py).
4. Last bits may give another answer to only as great a share of the ordinary requests as the tolerance.
"""

import enum
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np

from .doubles import distances
from .graph import Array, Unsupported
from .preparation import Rejected, Request, Result, run_each
from .report import WORST, Accuracy, misses
from .report import compare as accuracy_of

CURES = "It helps to centre large columns, to leave out components that have no variance, and to give prepare a fitted model in place of its export"
_FAINT = 1e-6  # ONNX Runtime's own Sigmoid, Tanh and Erf are off by some tenths of this, however small their results are
_NOISE = 2.0**-14  # of a request's outputs: two engines of float32 can differ by so much
_JUMP = 0.1  # of an output's spread: a score that is further off is another answer
_RERUNS = 32  # A tie stays on its side in all of them once in some billions.

#: Gives the outputs for one request. It refuses the request by raising any error.
Model = Callable[[Request], Sequence[Array]]


class Kind(enum.Enum):
    SAMPLES = enum.auto()  # as the user gave them. The report's figures are of these
    LIKELY = enum.auto()  # made to be like the samples, so that few samples still show how often last bits decide
    ODD = enum.auto()  # made to lie where a misreading would show


@dataclass(frozen=True)
class Trials:
    """Some requests that have one purpose."""

    what: str  # names them in a refusal, such as "requests of the length 33"
    kind: Kind
    requests: Sequence[Request]  # as the file takes them
    #: Gives the model's outputs for the requests of some numbers, with a row for each. It raises an error if the model refuses any of them.
    ask: Callable[[Array], Sequence[Array]]
    #: Gives a request as the user knows it, if that is not as the file takes it.
    show: Callable[[int], object] | None = None
    slack: float = 1  # the times that their errors may be over the limit, since float32's rounding grows with the distance from the samples

    @staticmethod
    def of(what: str, kind: Kind, requests: Sequence[Request], model: Model) -> "Trials":
        """Is for a model that takes the file's own requests, one at a time."""
        return Trials(what, kind, requests, lambda some: [np.stack(y) for y in zip(*(model(requests[i]) for i in some), strict=True)])

    def shown(self, i: int) -> str:
        request = self.show(i) if self.show else {name: x.ravel()[:50].tolist() for name, x in self.requests[i].items()}
        return f"{request!s:.1000}"


@dataclass(frozen=True)
class OfSize:
    """Holds each value to a share of its own size, or of the samples' usual size if that is greater."""

    tolerance: float
    usual: float | None = None  # stands for the samples' usual size, as 1 does for probabilities
    is_quantized = False

    def exceeded(self, expected: Array, errors: Array, ordinary: Array) -> Array:
        usual = _rms(ordinary.ravel()) if self.usual is None else self.usual
        return np.asarray((errors > self.tolerance * np.maximum(np.abs(expected), usual)).any(1))


@dataclass(frozen=True)
class OfSpread:
    """Holds the samples' RMS error to a share of their spread, and each request's to some times that."""

    tolerance: float
    times: float = WORST
    is_quantized: bool = False  # If so, rounding may decide any label, and only the share of those is limited.

    def exceeded(self, expected: Array, errors: Array, ordinary: Array) -> Array:
        # A request that is far from the samples is held to its own distance from them.
        spread = np.maximum(_rms((ordinary - ordinary.mean(0)).ravel()), _rms(expected - ordinary.mean(0)))
        return np.asarray(_rms(errors) > np.maximum(self.times * self.tolerance * spread, np.maximum(_NOISE * _rms(expected), _FAINT)))


@dataclass(frozen=True)
class Verdict:
    """What the comparison found of a file that has passed."""

    outputs: dict[str, Accuracy]  # on the samples that are not marked
    marked: Array  # of each sample, whether its result is marked, for more than an unknown category
    differing: int  # the samples to which last bits give another answer
    made: int  # the requests that were tried besides the samples
    row_cost: float


def compare(
    file: Path | Model,
    groups: Sequence[Trials],
    names: Sequence[str],
    limit: OfSize | OfSpread,
    *,
    subject: str = "the original",
    labels: Array | None = None,
    shaken: Model | None = None,
    doubts: Sequence[str] = (),
) -> Verdict:
    """Raises Unsupported unless the file is the model's. The first group is the samples, and names are those of the outputs.

    subject is what a refusal calls the model, and doubts are what it suggests as causes. labels are the samples' true classes.
    shaken is the model with other last bits in each run. Without it no difference is excused."""
    requests = [request for group in groups for request in group.requests]
    results, row_cost = run_each(file, requests, names) if isinstance(file, Path) else ([_result(file, request) for request in requests], 0.0)
    count = len(groups[0].requests)
    for i, result in enumerate(results[:count]):
        if result.refusal:
            raise Rejected(f"the new file refuses the sample {groups[0].shown(i)}: {result.refusal}")
    marked = np.array([result.is_marked for result in results[:count]])
    if marked.all():
        raise AllMarked(f"the results of all {count} samples that were tried are marked")

    pairs = _Pairs(groups, results, names, limit, subject)
    if fault := pairs.fault(pairs.explained(shaken) if shaken else pairs.expected):
        causes = "".join(f"Perhaps {doubt}. " for doubt in doubts) + "Last bits don't explain that, so prepare may have misread it. " * bool(shaken)
        raise Unsupported(f"the new file differs from {subject}{fault}. {causes}A greater tolerance= writes the file anyway")
    others = pairs.other_answers()
    for number, group in enumerate(groups):
        own = others[pairs.group == number]
        if (group.kind is not Kind.ODD or limit.is_quantized) and own.sum() > max(1, limit.tolerance * len(own)):
            raise Unsupported(
                f"rounding decides its outputs: {np.count_nonzero(own)} of {len(own)} {group.what} get another answer than from {subject}. "
                f"{CURES}. A tolerance= above that share writes the file anyway"
            )
    is_sample = pairs.group == 0
    accuracies = pairs.accuracies(pairs.expected, None if labels is None else labels[pairs.place[is_sample]])
    return Verdict(accuracies, marked, int(np.count_nonzero(others[is_sample])), len(requests) - count, row_cost)


class AllMarked(Unsupported):
    """No sample has a result to compare."""


def _result(file: Model, request: Request) -> Result:
    try:
        return Result(list(file(request)))
    except Exception as error:  # noqa: BLE001 Each runtime refuses with errors of its own.
        return Result([], refusal=_first_line(error))


def _first_line(error: Exception) -> str:
    return f"{str(error).strip().partition(chr(10))[0] or type(error).__name__:.300}"


def _rms(x: Array) -> Array:
    return np.asarray(np.sqrt(np.mean(x**2, -1)))


def _finite(x: Array) -> Array:
    return np.where(np.isfinite(x), x, 0).astype(np.float64)


def _answers(group: Trials, some: Array, subject: str, may_refuse: bool) -> Iterator[tuple[Array, Sequence[Array]]]:
    """Yields numbers of requests with the model's outputs for them. If the model refuses some, halving finds one to name."""
    if not len(some):
        return
    try:
        outputs = group.ask(some)
    except Exception as error:  # noqa: BLE001 Each library refuses with errors of its own.
        if may_refuse:
            return
        if len(some) == 1:
            raise Unsupported(
                f"{subject} refuses one of the {group.what} ({_first_line(error)}), and the new file would score it with no mark: {group.shown(some[0])}. "
                "With tolerance=1 the file is written anyway"
            ) from None
        for half in np.array_split(some, 2):
            yield from _answers(group, half, subject, may_refuse)
    else:
        yield some, outputs


class _Pairs:
    """The requests that both the model and the file have answered. Each array has a row for each of them, and the samples come first."""

    def __init__(self, groups: Sequence[Trials], results: Sequence[Result], names: Sequence[str], limit: OfSize | OfSpread, subject: str) -> None:
        self._groups, self._names, self._limit = groups, names, limit
        keys: list[tuple[int, int]] = []
        theirs: list[Sequence[Array]] = []
        ours: list[Sequence[Array]] = []
        start = 0
        for number, group in enumerate(groups):
            own, start = results[start : start + len(group.requests)], start + len(group.requests)
            # A result with an unknown category is marked, so the model may refuse its request. Any answer must still be the same.
            for has_unknown in False, True:
                some = np.flatnonzero([not (each.refusal or each.is_marked) and each.has_unknown == has_unknown for each in own])
                for places, outputs in _answers(group, some, subject, has_unknown or limit.tolerance >= 1 and number > 0):
                    keys += [(number, place) for place in places]
                    theirs += zip(*outputs, strict=True)
                    ours += [own[place].outputs for place in places]
        self.group, self.place = np.array(keys).T
        self.expected: list[Array] = []
        self._ours: list[Array] = []
        for name, wanted, given in zip(names, zip(*theirs, strict=True), zip(*ours, strict=True), strict=True):
            if len({np.size(y) for y in (*wanted, *given)}) > 1:
                raise Unsupported(f"its output {name!r} doesn't have the same number of values for each request")
            shape = len(keys), *np.shape(wanted[0])
            self.expected.append(np.stack([np.ravel(y) for y in wanted]).reshape(shape))
            self._ours.append(np.stack([np.ravel(y) for y in given]).reshape(shape))
        self._is_ordinary = np.array([group.kind is not Kind.ODD for group in groups])[self.group]
        self._slack = np.array([group.slack for group in groups])[self.group]

    def _flat(self, y: Array) -> Array:
        return y.reshape(len(self.group), -1)

    def _wrong(self, expected: list[Array]) -> Array:
        """Says of each output which requests are beyond the limit."""
        wrong = []
        for original, theirs, ours in zip(self.expected, expected, self._ours, strict=True):
            if theirs.dtype.kind != "f":
                wrong.append((distances(theirs, ours) > 0) & (self._limit.tolerance < 1 and not self._limit.is_quantized))
                continue
            errors = self._flat(distances(theirs.reshape(-1, 1), ours.reshape(-1, 1))) / self._slack[:, None]
            with np.errstate(over="ignore", invalid="ignore"):
                wrong.append(self._limit.exceeded(_finite(self._flat(theirs)), errors, _finite(self._flat(original)[self._is_ordinary])))
        return np.array(wrong)

    def accuracies(self, expected: list[Array], labels: Array | None = None) -> dict[str, Accuracy]:
        """Measures the samples. The root of a sum that has cancelled may be NaN only in the original, and so has no error to measure."""
        measured, is_sample = {}, self.group == 0
        for name, theirs, ours in zip(self._names, expected, self._ours, strict=True):
            theirs, ours = theirs[is_sample], ours[is_sample]
            if theirs.dtype.kind == "f":
                theirs, ours = _finite(np.where(np.isfinite(theirs), theirs, ours)), _finite(ours)
            measured[name] = accuracy_of(theirs, ours, labels)
        return measured

    def _missed(self, expected: list[Array]) -> list[str]:
        """Lists the outputs whose error over all samples is too great."""
        if isinstance(self._limit, OfSize):
            return []
        measured = self.accuracies(expected)
        if not self._limit.is_quantized:  # A few rows say nothing of one column's spread.
            measured = {name: replace(each, worst=0) for name, each in measured.items() if each.greatest is not None and each.greatest > _FAINT}
        return misses(measured, self._limit.tolerance)

    def explained(self, shaken: Model) -> list[Array]:
        """Returns the model's outputs, with the file's in their place where other last bits move the model's own at least half as far."""
        settled = [y.copy() for y in self.expected]
        for _ in range(_RERUNS):
            gaps = np.array([distances(theirs, ours) for theirs, ours in zip(settled, self._ours, strict=True)])
            suspects = self._wrong(settled).any(0) | gaps.any(0) & (self.group == 0) & bool(self._missed(settled))
            if not suspects.any():
                break
            for row in np.flatnonzero(suspects):
                again = _result(shaken, self._groups[self.group[row]].requests[self.place[row]])
                for k, y in enumerate(again.outputs):
                    if 2 * distances(self.expected[k][row : row + 1], np.asarray(y))[0] >= gaps[k, row]:
                        settled[k][row] = self._ours[k][row]
        return settled

    def fault(self, expected: list[Array]) -> str:
        """Describes the first difference that is beyond the limit, if there is any."""
        wrong = self._wrong(expected)
        if (is_wrong := np.asarray(wrong.any(0))).any():
            row = is_wrong.argmax()
            k, is_alike, group = int(wrong[:, row].argmax()), self.group == self.group[row], self._groups[self.group[row]]
            return (
                f" by over {self._limit.tolerance:g} on {is_wrong[is_alike].sum()} of {is_alike.sum()} {group.what}. Its output {self._names[k]!r} "
                f"is {self._ours[k][row].ravel()[:8]}, and not {expected[k][row].ravel()[:8]}, for {group.shown(self.place[row])}"
            )
        return "".join(f". {miss}" for miss in self._missed(expected))

    def other_answers(self) -> Array:
        """Gives each request the share of its labels that differ, or 1 if a score is a jump away."""
        shares: list[Array] = [np.zeros(len(self.group))]
        for theirs, ours in zip(self.expected, self._ours, strict=True):
            if theirs.dtype.kind != "f":
                shares.append(self._flat(distances(theirs.reshape(-1, 1), ours.reshape(-1, 1))).mean(1))
            elif isinstance(self._limit, OfSpread) and not self._limit.is_quantized:
                scores = _finite(self._flat(ours)[self._is_ordinary])
                # An output that is nearly constant is held to its size.
                shares.append(1.0 * (distances(theirs, ours) > max(_JUMP * scores.std(0).max(), np.abs(scores).max() / 1000, _FAINT)))
        return np.asarray(np.max(shares, 0))
