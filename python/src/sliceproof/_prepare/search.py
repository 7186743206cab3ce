"""Preparing with bits=: finding the least precision at which a quantized model keeps within its tolerance.

rewrite.py gives the graph, calibrate.py and extremes.py find its ranges, and quantize.py writes it out.
"""

import functools
import math
import sys
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, nullcontext, suppress
from dataclasses import replace
from pathlib import Path

import numpy as np
import onnx

from . import floats, guards, jumps, ports, quantized
from .algebra import affine
from .calibrate import Statistics, calibrate
from .extremes import find_extremes
from .graph import EXACT, INEXACT, JUMPS, MOVES, Array, Tensor, Unsupported, ancestors
from .preparation import Preparation, Proved, Rejected
from .probe import Miss, Probe, Request
from .quantize import Inexact, Precision, Quantizer
from .report import MAX_OF_ORIGINAL_SPREAD, Accuracy, Report, misses
from .writer import session

# A precision is taken if it beats the tolerance by this factor. The first margins are wide, since the samples are few and
# more bits cost little. The others leave room for requests that are unlike the samples. Each is dearer than the one before.
_ROOM = 3
_MARGINS = {Precision(8): 10, Precision(12): 10} | {Precision(16, noise): _ROOM for noise in (math.inf, 8e-3, 4e-3, 2e-3, 1e-3, 1e-6)}
_MARGINS[Precision(16, 1e-6, utmost=True)] = _ROOM
_MANY_WEIGHTS = 10**8  # with two digits for each, the file would pass 400 MB
_NOISE = 0.25  # of the tolerance: about what a trained network commonly bears
_MAX_HELD_OUT = 20_000
_FEW_WEIGHTS = 1 << 20  # with so many, an attempt takes no time, and the finest precision costs a batch little
_SOME_REACH = 16
_UNSEEN = 1.5  # The worst of a million requests has about so many times the error of the worst of a thousand
_FEW_MARKS = 0.008  # the share of the samples that may be marked near jumps and slopes: 1%, less some room for chance
_DOUBTS = 0, 1, 4, 16, 64  # Each marks more results than the one before. The first that will do is taken _ROOM times


class Quantizing:
    """Writes the quantized files of a graph that rewrite.py has lowered."""

    def __init__(self, p: Preparation) -> None:
        self.p, self.was_quantized = p, not p.operators.isdisjoint(quantized.ROUNDING)
        self.numeric = [ports.numeric(result) for result in p.results]
        if any(t.strings for t in self.numeric):
            raise Unsupported("an output has strings that are not the classes of an ArgMax: end the model at their numbers")
        # The codes that a quantized file gives are rounded floats, and have the error of any other score.
        self.exact = [t for value, t in zip(p.outputs, p.results, strict=True) if ports.has_integers(value) and (t.integer or not self.was_quantized)]
        self.sizes: dict[int, Array] = {}  # of the columns of some outputs, by which their numeric tensors are divided
        for i, (value, t) in enumerate(zip(p.outputs, p.results, strict=True)):
            shared = t in ancestors(self.numeric[:i] + self.numeric[i + 1 :])
            if not shared and (sizes := ports.column_sizes(value, t, p.inputs)) is not None:
                self.sizes[i], self.numeric[i] = sizes, ports.scaled(t, 1 / sizes)
        used = ancestors(self.numeric)
        are_wide = any(x.tensor.integer and np.abs(x.samples.astype(np.float64)).max() > EXACT for x in p.inputs)
        if are_wide and any(t.raw and t.op in ("Floor", "Lookup", "Equal") for t in used):
            raise Unsupported(INEXACT)
        broken = p.broken(np.arange(p.rows))
        if not all(map(guards.is_marking, broken)):
            raise Unsupported(f"{INEXACT}. Or a sample overflows an integer's type, gives a Binarizer a NaN, or is over 2^20 times the divisor of a Mod")
        # A mask may hide whole rows in ordinary requests, such as those of padding. Their errors are measured like any other.
        self.guards = [guard for guard in p.guards if guard not in broken or guard.is_tie]
        self.broken = broken
        self.guards += [guards.whole(x.tensor) for x in p.inputs if x.samples.dtype.kind == "f" and x.tensor.integer and x.tensor in used]
        self.run_floats = Preparation.of_original if p.original and not self.was_quantized else Preparation.of_graph

    def statistics(self, rows: Array) -> dict[Tensor, Statistics]:
        samples = {x.tensor: x.samples[rows] for x in self.p.inputs}
        proved = self.numeric + [guard for guard in self.guards if not guard.raw]
        statistics = calibrate(proved, samples)
        find_extremes(proved, samples, statistics)
        return statistics

    def written(self, statistics: dict[Tensor, Statistics], precision: Precision) -> onnx.ModelProto:
        q, outputs = self._quantized(statistics, precision)
        for jump, margin in zip(q.jumps, precision.margins or (), strict=True):
            jump.mark(q, margin)
        return q.writer.model([x.declared for x in self.p.inputs], outputs)

    def with_margins(self, statistics: dict[Tensor, Statistics], precision: Precision, requests: list[Request]) -> Precision:
        if not any(t.op in JUMPS | {"ArgMax"} and not t.raw for t in ancestors(self.numeric)):
            return precision
        q, _ = self._quantized(statistics, replace(precision, margins=()))
        return replace(precision, margins=jumps.margins(q.writer, q.jumps, {x.tensor: x.declared for x in self.p.inputs}, requests)) if q.jumps else precision

    def _quantized(self, statistics: dict[Tensor, Statistics], precision: Precision) -> tuple[Quantizer, list[onnx.ValueInfoProto]]:
        q = Quantizer(self.numeric, self.exact, statistics, precision)
        with _deep_recursion(len(statistics)):
            outputs = [
                ports.write_output(q, value, self.numeric[i] if i in self.sizes else self.p.results[i], axis, self.sizes.get(i))
                for i, (value, axis) in enumerate(zip(self.p.outputs, self.p.batch_axes, strict=True))
            ]
            for guard in self.guards:
                q.guard(guard)
        return q, outputs


@contextmanager
def _deep_recursion(tensors: int) -> Iterator[None]:
    """Raises Python's limit on recursion, since the quantizer recurses from the outputs back to the inputs."""
    limit = sys.getrecursionlimit()
    sys.setrecursionlimit(limit + 10 * tensors)
    try:
        yield
    finally:
        sys.setrecursionlimit(limit)


def _label_risk(t: Tensor) -> float:
    """Returns the share of labels that an output's error changes, over that error, or 1 if the usual margin leaves room for it.

    It is for requests of which the model is unsure, as it is of those unlike the samples: their n scores are like normal
    values, so the greatest two are 1/√(2 ln n) of the spread apart. Scores are what a last layer gives, unlike an embedding."""
    risk = math.sqrt(2 * math.log(t.shape[-1]) / math.pi)
    while t.op in MOVES or t.op in ("Softmax", "Sigmoid"):
        t = t.source
    return risk if risk > _ROOM / 2 and affine(t)[0].op in ("MatMul", "Conv") else 1


def _choose(
    precisions: list[Precision],
    attempt: Callable[[Precision], list[Accuracy]],
    tolerance: float,
    doubt: float,
    risks: list[float],
    statistics: Mapping[Tensor, Statistics],
    is_small: bool,
) -> tuple[Precision, Precision]:
    """Finds the least precision that is accurate on the samples' ranges, and then room for the extremes that costs them nothing.

    It returns the one with room, and the one without. doubt is the error that so few samples could hide, and each
    output's margin grows by its risk."""

    def differ(reach: float, other: float) -> bool:
        return any(s.widened(reach).range(k) != s.widened(other).range(k) for s in statistics.values() for k in (0.25, 2))

    def is_accurate(tried: list[Accuracy], margin: float, hidden: float = 0, spare: float = 1) -> bool:
        margins = [max(margin, _ROOM * risk) if margin > 1 else 1 for risk in risks]
        return bool(tried) and not any(accuracy.misses(tolerance / each / spare - hidden) for accuracy, each in zip(tried, margins, strict=True))

    def plainly(i: int) -> list[Accuracy]:
        """Is empty if some integers would be rounded, and a finer precision is left."""
        with suppress(Inexact) if i < last else nullcontext():
            return attempt(replace(precisions[i], reach=1))
        return []

    def will_do(i: int, spare: float = 1) -> bool:
        margin = _MARGINS[precisions[i]]
        return tolerance / margin / spare > doubt and is_accurate(plainly(i), margin, doubt, spare)

    def is_as_good(tried: list[Accuracy], others: list[Accuracy]) -> bool:
        return is_accurate(tried, 1) and (not is_accurate(others, 1) or all(a.is_as_good_as(b) for a, b in zip(tried, others, strict=True)))

    last = len(precisions) - 1
    i = first = 0 if is_small else next((i for i, each in enumerate(precisions) if each.noise * max(risks) <= _NOISE * tolerance), last)
    while i > 0 and will_do(i, 1.5) and will_do(i - 1):
        i -= 1
    while i < last and not will_do(i):
        i += 1
    if i == last and not doubt:  # None has its margin, and the finest may be no better than a cheaper one.
        i = next((k for k in range(first, last) if precisions[k].bits == 16 and is_as_good(plainly(k), plainly(last))), last)
    ordinary, plain = plainly(i), replace(precisions[i], reach=1)
    finer, enough = (precisions[i:], max(_MARGINS.values())) if is_small else ([precisions[i]], _MARGINS[precisions[i]])
    for reach in [math.inf] + [_SOME_REACH] * differ(_SOME_REACH, math.inf):
        fair = None  # the least precision that is worse, but still as good as any model is asked to be
        for precision in (replace(each, reach=reach) for each in finer):
            try:
                tried = attempt(precision)
            except Unsupported:  # the extremes are too far apart, as they can be for a softmax
                continue
            if is_as_good(tried, ordinary):
                return precision, plain
            fair = fair or (precision if is_accurate(tried, enough, doubt) else None)
        if fair:
            return fair, plain
    return plain, plain


def prepare(
    p: Preparation, save: Callable[[onnx.ModelProto], Path], bits: int | None, tolerance: float, say: Callable[[str], None], in_floats: Callable[[], Report | None]
) -> Report:
    """Saves a file with so many bits, or with the fewest that will do. It raises Unsupported if that is not accurate.

    Every score that has no mark is held to the tolerance. A model that misses it is saved by in_floats: a small one at once,
    since that costs little, and a large one if no finer precision will do."""
    model = Quantizing(p)
    shuffled = np.random.default_rng(0).permutation(p.rows)
    values = sum(t.size for t in ancestors(model.numeric))
    held_out, calibration = np.split(shuffled, [max(1, min(p.rows // 4, _MAX_HELD_OUT, max(32, 2**30 // values)))])
    # The precision is chosen without the held-out samples, so that the report is no better than the truth.
    trial = calibration[: max(8, min(2000, 2**28 // values))]
    say(f"running the float model on {p.rows} samples")
    expected, truly = model.run_floats(p, trial), model.run_floats(p, held_out)
    p.refuse_missing(trial, expected)
    p.refuse_missing(held_out, truly)
    statistics = model.statistics(calibration)
    written = functools.lru_cache(1)(functools.partial(model.written, statistics))
    # If there are only classes, a few that are all right say little of the next.
    doubt = 0 if any(y.dtype.kind == "f" for y in expected) else 2 / sum(y.size for y in expected)

    @functools.cache
    def attempt(precision: Precision) -> list[Accuracy]:
        say(f"trying {_described(precision)}")
        return list(p.accuracies(expected, p.run(session(written(precision)), trial), trial).values())

    weights = sum(x.size for t in ancestors(model.numeric) if t.op != "Embed" for x in t.args if not isinstance(x, Tensor))
    precisions = [Precision(bits)] if bits else [each for each in _MARGINS if not each.utmost or weights <= _MANY_WEIGHTS]
    risks = [_label_risk(t) if y.dtype.kind == "f" and t.ndim > 1 else 1 for t, y in zip(model.numeric, expected, strict=True)]
    probe = Probe(p, trial, expected, np.clip(2**26 // values, 40, 1000), model.run_floats)

    def marking(precision: Precision) -> tuple[Precision, Miss | None]:
        """Returns a precision with the marks that it needs, and any miss that is left."""
        precision = model.with_margins(statistics, precision, probe.requests)

        @functools.cache
        def miss(codes: int) -> Miss | None:
            """Each kind of room must do without the other: that of the marks, and that of the tolerance."""
            tries = {codes: tolerance} | {_ROOM * codes: tolerance / _UNSEEN}
            return next(filter(None, (probe.worst(save(written(replace(precision, doubt=k))), tries[k]) for k in reversed(tries))), None)

        if miss(0) and miss(_DOUBTS[-1]):
            return precision, miss(_DOUBTS[-1])
        return replace(precision, doubt=_ROOM * next(codes for codes in _DOUBTS if not miss(codes))), None

    def marked(precision: Precision) -> float:
        return float(p.proved(save(written(precision)), trial[:500]).marked.mean())

    while True:
        # The utmost precision is dear, so a margin alone calls for it only if labels are at risk.
        worthwhile = [each for each in precisions if not each.utmost or max(risks) > 1] or precisions
        precision, plain = _choose(worthwhile, attempt, tolerance, doubt, risks, statistics, weights <= _FEW_WEIGHTS)
        say(f"measuring the quantized model on {len(held_out)} samples")
        try:
            proved = p.proved(save(written(precision)), held_out)
        except Rejected:  # the room for the extremes may pass a limit that only the importer knows
            if precision == plain:
                raise
            proved = p.proved(save(written(precision := plain)), held_out)
        measured = p.accuracies(truly, proved.outputs, held_out)
        precisions = precisions[precisions.index(replace(precision, reach=math.inf)) + 1 :]
        if not (missed := misses(measured, tolerance)):
            if tolerance >= 1:  # No answer is too wrong.
                return _report(model, precision, proved, measured, len(calibration), held_out, tolerance)
            is_small = floats.would_be_cheap(proved.row_cost) and weights <= _FEW_WEIGHTS
            try:
                guarded, miss = marking(precision)
                has_ties = any(guard.is_tie for guard in model.broken)
                is_noisy = not miss and (guarded != precision or has_ties) and marked(guarded) - (0 if has_ties else marked(precision)) > _FEW_MARKS
            except Unsupported:  # The marks may pass one of the importer's limits.
                if report := in_floats():
                    return report
                raise
            if not miss:
                proved = p.proved(save(written(guarded)), held_out) if guarded != precision else proved
                miss = probe.worst_of(proved, truly, tolerance)
            if precisions and (miss or is_noisy) and (precision.bits < 16 or miss and not is_small):
                continue
            if is_noisy and not is_small and (finest := [each for each in precisions if not each.utmost][-1:]):
                precisions = finest
                continue
            # The samples that set the ranges are marked only for what the model does with ordinary requests.
            is_weak = miss or is_small and (model.broken or marked(guarded) > _FEW_MARKS) or is_noisy and (is_small or not bits or guarded.doubt)
            if is_weak and (report := in_floats()):
                return report
            if not miss:
                save(written(guarded))
                return _report(model, guarded, proved, p.accuracies(truly, proved.outputs, held_out), len(calibration), held_out, tolerance)
            missed = [str(miss)]
        if not precisions:
            if not bits and (report := in_floats()):
                return report
            raise Unsupported(_refusal(missed, precision, bits, proved))


def _described(precision: Precision) -> str:
    splitting = f", split where a rounding would add {100 * precision.noise:g}%" * (precision.noise < math.inf)
    return f"{precision.bits} bits{splitting}{', with two digits for each weight' * precision.utmost}{', with room for rare values' * (precision.reach > 1)}"


def _refusal(missed: list[str], precision: Precision, bits: int | None, proved: Proved) -> str:
    remedies = [*['try bits="auto"'] * bool(bits), "give a greater tolerance="]
    clamped = f" In {proved.marked.sum()} of the samples tried a value was beyond the range of the others: give more that are like those."
    return (
        f"with {precision.bits} bits{' and split products' * (precision.noise < math.inf)} it is not accurate, so no file was written. "
        f"{'; '.join(missed)}.{clamped * bool(proved.marked.any())} You can {', or '.join(remedies)}"
    )


def _report(
    model: Quantizing, precision: Precision, proved: Proved, measured: dict[str, Accuracy], calibrated: int, held_out: Array, tolerance: float
) -> Report:
    p, notes, original = model.p, ["This is a model of its own. Its proofs say nothing of the float model."], {}
    if precision.noise < math.inf:
        notes.append("The products that rounding would harm most are split in two. A greater tolerance= splits fewer, which is cheaper.")
    if precision.utmost:
        notes.append("Their weights have two digits each, which doubles the file.")
    if precision.reach < math.inf:
        notes.append("Room for every category and byte would cost accuracy, so rare ones may saturate. Their results say so.")
    if near := bool(precision.doubt or precision.margins):
        notes.append("A result is marked if it is so near a jump or a steep slope that rounding decides it.")
    if proved.marked.any():
        notes.append(f"In {proved.marked.sum()} of those a value was beyond its calibrated range{', or near a jump' * near}, and so saturated.")
    if model.was_quantized:
        notes.append("The model was quantized already. The first figures compare with its weights, and float activations.")
    # The graph is prepare's own reading of the file, so only the file itself can show a fault in that.
    if not p.original:
        notes.append("ONNX Runtime can't load the original, so the figures compare only with prepare's reading of it.")
    elif model.was_quantized:
        original = p.accuracies(p.of_original(held_out), proved.outputs, held_out)
        if any(op.startswith("DynamicQuantize") for op in p.operators):
            notes.append("The original rounds each request's activations to 8 bits, which is most of the difference from it.")
        elif missed := misses(original, max(tolerance, MAX_OF_ORIGINAL_SPREAD)):
            raise Unsupported(f"it depends on the rounding of its own activations, which prepare leaves out. Against it, {'; '.join(missed)}. Give it to sliceproof as it is")
    return Report(measured, precision.bits, calibrated, len(held_out), notes, original, int(proved.marked.sum()), proved.row_cost)
