"""From a float model to a file that sliceproof can prove (docs/guides/prepare.md).

convert.py reduces the model to a plain graph, calibrate.py and extremes.py find its ranges, and quantize.py writes it out.
Nothing here is trusted: the result is an ordinary ONNX file, and that file is what is approved and committed to.
"""

import copy
import json
import math
import os
import secrets
import sys
import tempfile
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import onnx
from numpy.typing import ArrayLike
from onnx import helper, inliner

from .. import _program, _tensors
from . import batch, doubts, guards, ports, quantized
from .calibrate import Statistics, calibrate
from .convert import Scope, convert
from .extremes import find_extremes
from .graph import JUMPS, Array, Tensor, Unsupported, ancestors
from .quantize import Inexact, Precision, Quantizer
from .report import MAX_ERROR, MAX_SATURATED, Accuracy, Report, compare
from .writer import WATCH, Program, session

# A precision is taken if it beats the targets by this factor. The first margins are wide, since the samples are few and
# more bits cost little. The last are narrow, since split products double the weights that a batch pays for.
_MARGINS = {Precision(8): 10, Precision(12): 10, Precision(16): 1.25, Precision(16, split=True): 1}
_WITH_TAILS = Precision(16, split=True, tails=True)  # the last resort, where some samples are far larger than the others
_MAX_HELD_OUT = 20_000
_FEW_WEIGHTS = 1 << 20  # so many cost a batch little, even if they are doubled
_SOME_REACH = 16
_FEW_MARKED = 0.01  # of the samples, which is not worth a finer precision
_SAME = 2.0**-20  # of their size: scores that differ by less do so only by the rounding of float32
_MAX_MEASURED = 256  # samples on which the errors of doubts.py are measured


class Preparation:
    """A model's plain graph, and the samples to quantize it by."""

    def __init__(self, model: onnx.ModelProto, samples: Mapping[str, ArrayLike]) -> None:
        model = inliner.inline_local_functions(model) if model.functions else model
        constants = {t.name for t in model.graph.initializer}
        values = [value for value in model.graph.input if value.name not in constants]
        if len(values) == 1 and hasattr(samples, "columns") and values[0].name not in samples.columns:
            samples = {values[0].name: np.asarray(samples)}  # a data frame whose columns make up the only input
        self.inputs = [ports.read_input(value, samples) for value in values]
        if not self.inputs:
            raise Unsupported("it has no input")
        self.outputs, self.rows = list(model.graph.output), len(self.inputs[0].samples)
        if self.rows < 2 or any(len(x.samples) != self.rows for x in self.inputs):
            raise ValueError("samples must have the same number of rows for each input, and at least two")
        self.was_quantized = any(
            node.op_type in quantized.OPERATORS or node.op_type == "QAttention" for node in model.graph.node
        )
        self.original = _loaded(model)
        if any(x.fixed_batch > 1 for x in self.inputs):
            self.results, self.guards, self.batch_axes = self._convert_batch(model)
        else:
            self.results, self.guards = _converted(model, {x.value.name: (x.tensor, x.samples.dtype) for x in self.inputs})
            self.batch_axes = ports.batch_axes(self.original, self.inputs, self.results)
        self.numeric = [ports.numeric(result) for result in self.results]
        if any(t.strings for t in self.numeric):
            raise Unsupported("an output has strings that are not the classes of an ArgMax: end the model at their numbers")
        # The codes that a quantized file gives are rounded floats, and have the error of any other score.
        self.exact = [t for value, t in zip(self.outputs, self.results) if ports.has_integers(value) and (t.integer or not self.was_quantized)]
        self.sizes: dict[int, Array] = {}  # of the columns of some outputs, by which their numeric tensors are divided
        for i, (value, t) in enumerate(zip(self.outputs, self.results)):
            shared = t in ancestors(self.numeric[:i] + self.numeric[i + 1 :])
            if not shared and (sizes := ports.column_sizes(value, t, self.inputs)) is not None:
                self.sizes[i], self.numeric[i] = sizes, ports.scaled(t, 1 / sizes)
        if any(x.tensor.integer and np.abs(x.samples.astype(np.float64)).max() > 1 << 24 for x in self.inputs):
            if any(t.raw and t.op in ("Floor", "Lookup", "Equal") for t in ancestors(self.numeric)):
                raise Unsupported(guards.INEXACT)
        if self.guards:
            checks = Program(self.guards, [x.tensor for x in self.inputs]).run({x.tensor: x.samples for x in self.inputs})
            broken = {guard: (check != 1).reshape(self.rows, -1).any(1) for guard, check in zip(self.guards, checks) if (check != 1).any()}
            if not all(map(guards.is_marking, broken)):
                raise Unsupported(f"{guards.INEXACT}. Or a sample overflows an integer's type, gives a Binarizer a NaN, or is over 2^20 times the divisor of a Mod")
            # A guard is weakened on the word of the plain graph, so the samples that break it must not contradict that.
            if broken and self._is_faithful(np.flatnonzero(np.any([*broken.values()], 0))[:_MAX_MEASURED]):
                self._weaken({guard: rows for guard, rows in broken.items() if guard.weaker is not None})
        used = ancestors(self.numeric)
        jumps = [t for t in ancestors(self.numeric + self.guards) if t.raw and t.op in JUMPS]
        self.guards += [guard for t in jumps for guard in guards.last_digits(t)]
        floats = [x.tensor for x in self.inputs if x.samples.dtype.kind == "f"]
        self.guards += [guards.whole(t) for t in floats if t.integer and t in used]

    def _convert_batch(self, model: onnx.ModelProto) -> tuple[list[Tensor], list[Tensor], list[int | None]]:
        wholes = [copy.copy(x.tensor) for x in self.inputs]
        for x, whole in zip(self.inputs, wholes):
            if x.fixed_batch != self.inputs[0].fixed_batch:
                raise ValueError("the model's inputs don't agree on the size of a batch")
            whole.shape, whole.size, whole.base = (x.fixed_batch, *whole.shape[1:]), whole.size * x.fixed_batch, whole
        results, checks = _converted(model, {x.value.name: (t, x.samples.dtype) for x, t in zip(self.inputs, wholes)})
        parts = batch.first_request(wholes, results + checks + [t for guard in checks for t in guard.weaker or []])
        for guard in checks:
            parts[guard].weaker = guard.weaker and [parts[t] for t in guard.weaker]
        for t, part in parts.items():
            part.guards = [parts[guard] for guard in t.guards if guard in parts]
        for x, whole in zip(self.inputs, wholes):
            x.tensor = parts[whole]
        return [parts[t] for t in results], [parts[t] for t in checks], [batch.batch_axis(t, parts[t]) for t in results]

    def _is_faithful(self, rows: Array) -> bool:
        """Whether the plain graph gives the file's own outputs for some samples. Only a float file can show that it doesn't."""
        pairs = zip(self.expected(rows), self._plain(rows))
        return all(np.allclose(x, y.reshape(x.shape), 0, np.abs(x).max() / 1000) if x.dtype.kind == "f" else (x.ravel() == y.ravel()).all() for x, y in pairs)

    def _weaken(self, broken: Mapping[Tensor, Array]) -> None:
        """Replaces the guards that some samples break. A mask may hide whole rows in ordinary requests, such as those of padding."""
        softmaxes = {weaker: t for t in ancestors(self.numeric + self.guards) for guard in t.guards if guard in broken for weaker in guard.weaker or []}
        self.guards = [guard for guard in self.guards if guard not in broken]
        if softmaxes:
            rows = np.flatnonzero(np.any([*broken.values()], 0))[:_MAX_MEASURED]
            self.guards += guards.excused(softmaxes, self.numeric, {x.tensor: x.samples[rows] for x in self.inputs})

    def feeds(self, row: int) -> dict[str, Array]:
        return {x.value.name: x.samples[row : row + 1].reshape(x.tensor.shape) for x in self.inputs}

    def run(self, runner: Any, rows: Array, copies: int = 1) -> list[Array]:
        """Runs a file in ONNX Runtime, one request at a time. A fixed batch is filled with copies of it."""
        outputs = []
        for row in rows:
            feeds = {name: np.repeat(x, copies, 0) if copies > 1 else x for name, x in self.feeds(row).items()}
            ys = map(ports.as_array, runner.run(None, feeds))
            outputs.append(
                [np.split(y, copies, axis)[0] if axis is not None else y for y, axis in zip(ys, self.batch_axes)]
            )
        return [np.stack(values) for values in zip(*outputs)]

    def expected(self, rows: Array) -> list[Array]:
        """Returns the float model's outputs."""
        if self.original and not self.was_quantized:
            return self.run(self.original, rows, self.inputs[0].fixed_batch)
        return self._plain(rows)

    def _plain(self, rows: Array) -> list[Array]:
        program = Program([t.source if t.op == "ZipMap" else t for t in self.results], [x.tensor for x in self.inputs])
        outputs = zip(*(program.run({x.tensor: x.samples[row : row + 1] for x in self.inputs}) for row in rows))
        kinds = [value.type.tensor_type.elem_type or onnx.TensorProto.FLOAT for value in self.outputs]
        return [np.concatenate(y).astype(helper.tensor_dtype_to_np_dtype(kind)) for y, kind in zip(outputs, kinds)]

    def refuse_missing(self, rows: Array, outputs: list[Array]) -> None:
        """Refuses a sample whose NaN reaches an output, since no error can be measured against that."""
        for y in (y for y in outputs if y.dtype.kind == "f"):
            for row in rows[np.isnan(y).reshape(len(rows), -1).any(axis=1)]:
                for x in self.inputs:
                    if x.samples.dtype.kind == "f" and np.isnan(x.samples[row]).any():
                        place = f"{x.value.name}[{row}, {np.isnan(x.samples[row]).argmax()}]"
                        raise ValueError(f"the sample {place} is NaN, and the model does not impute it")

    def refuse_unmeasured(self, outputs: list[Array], statistics: dict[Tensor, Statistics], watch: doubts.Watch) -> None:
        """Refuses a score that is the same for all samples, unless a bound shows it to be accurate. The samples can't."""
        for value, t, y in zip(self.outputs, self.numeric, outputs):
            if y.dtype.kind == "f" and np.isfinite(y).all() and (np.ptp(y, axis=0) <= _SAME * np.abs(y).max(0)).all():
                if watch.errors.of(t).most > MAX_ERROR * max(statistics[t].greatest.max(), -statistics[t].least.min()):
                    raise Unsupported(f"its output {value.name} is the same for all the samples tried, so its errors can't be measured: give samples that differ in it")

    def statistics(self, rows: Array) -> dict[Tensor, Statistics]:
        samples = {x.tensor: x.samples[rows] for x in self.inputs}
        proved = self.numeric + [guard for guard in self.guards if not guard.raw]
        statistics = calibrate(proved, samples)
        find_extremes(proved, samples, statistics)
        return statistics

    def groups(self, statistics: dict[Tensor, Statistics], rows: Array) -> Array:
        """Has a column for each value of an input or of a last sum that is far larger in some samples, with the rows in which it is small.

        The last has the rows in which all of them are."""
        wide, groups = [t for t, s in statistics.items() if s.limits or s.small is not None], [np.zeros((len(rows), 0), bool)]
        if not wide:
            return groups[0]
        values = Program(wide, [x.tensor for x in self.inputs]).run({x.tensor: x.samples[rows] for x in self.inputs})
        for t, x in zip(wide, values):
            limits = statistics[t].limits if (small := statistics[t].small) is None else [small]
            groups += [~(np.abs(x) > limit)[:, np.isfinite(limit)] for limit in limits]
        each = np.concatenate(groups, 1)
        return np.column_stack([each, each.all(1)])

    def quantize(self, statistics: dict[Tensor, Statistics], precision: Precision) -> onnx.ModelProto:
        """Writes a file that has the right outputs, but is only for trying a precision."""
        q, outputs = self._written(statistics, precision)
        return q.writer.model([x.declared for x in self.inputs], outputs)

    def watched(self, statistics: dict[Tensor, Statistics], precision: Precision, rows: Array) -> tuple[onnx.ModelProto, doubts.Watch]:
        """Writes the file, which marks a result that rounding may have decided. Errors are measured on the rows."""
        q, outputs = self._written(statistics, precision)
        inputs, rows, operands = [x.declared for x in self.inputs], rows[:_MAX_MEASURED], [x for each in q.operands.values() for x in each]
        operands += [x for pair in q.factors for x in pair]
        samples = {}
        if operands:
            runner = session(q.writer.model(inputs, [onnx.ValueInfoProto(name=q.writer.node("Identity", x.name)) for x in operands]))
            program = Program([x.tensor for x in operands], [x.tensor for x in self.inputs])
            rounded = zip(*(runner.run(None, self.feeds(row)) for row in rows))
            true = zip(*(program.run({x.tensor: x.samples[row : row + 1] for x in self.inputs}) for row in rows))
            samples = dict(zip(operands, zip(rounded, true)))

        def is_accurate() -> bool:
            pairs = zip(self.expected(rows), self.run(session(q.writer.model(inputs, outputs)), rows))
            return not any(compare(x, y.reshape(x.shape), None, self.groups(statistics, rows)).misses() for x, y in pairs)

        with _deep_recursion(len(statistics)):
            watch = doubts.Watch(q, samples, is_accurate)
        return q.writer.model(inputs, outputs), watch

    def is_doubtful(self, statistics: dict[Tensor, Statistics], precision: Precision, rows: Array, may_split: bool) -> bool:
        """Says whether a finer precision would mark fewer ordinary requests, or would have bounds where this has estimates."""
        watch, finest = self.watched(statistics, precision, rows)[1], replace(precision, bits=16, split=may_split)
        if watch.marks and precision.bits < 16:
            return True
        if (watch.estimated or watch.spent > _FEW_MARKED) and not precision.split and finest != precision:
            with suppress(Unsupported):
                other = self.watched(statistics, finest, rows)[1]
                if watch.estimated and not other.estimated or watch.spent > max(_FEW_MARKED, 2 * other.spent):
                    return True
        if not watch.marks:
            return False
        if not may_split or precision.tails or precision.split and not any(s.limits for s in statistics.values()):
            return False
        finer = replace(precision, split=True, tails=precision.split)
        share = self._marked_share(statistics, precision, rows)
        return share > MAX_SATURATED / 2 and self._marked_share(statistics, finer, rows) < 0.75 * share

    def _marked_share(self, statistics: dict[Tensor, Statistics], precision: Precision, rows: Array) -> float:
        rows = rows[:_MAX_MEASURED]
        with tempfile.TemporaryDirectory() as folder, suppress(_program.Refused, Unsupported):
            onnx.save(self.watched(statistics, precision, rows)[0], draft := Path(folder, "prepared.onnx"))
            return self.proved(draft, rows)[1] / len(rows)
        return 1

    def _written(self, statistics: dict[Tensor, Statistics], precision: Precision) -> tuple[Quantizer, list[onnx.ValueInfoProto]]:
        q = Quantizer(self.numeric, self.exact, statistics, precision)
        with _deep_recursion(len(statistics)):
            outputs = [
                ports.write_output(q, value, self.numeric[i] if i in self.sizes else self.results[i], axis, self.sizes.get(i))
                for i, (value, axis) in enumerate(zip(self.outputs, self.batch_axes))
            ]
            for guard in self.guards:
                q.guard(guard)
        return q, outputs

    def proved(self, path: Path, rows: Array) -> tuple[list[Array], int]:
        """Returns the outputs that sliceproof would prove, and the number of requests in which a value saturates."""
        with tempfile.TemporaryDirectory() as folder:
            requests = Path(folder, "requests.jsonl")
            with requests.open("w") as file:
                for row in rows:
                    request = {"id": f"sample-{row}", "inputs": _tensors.to_tensors(self.feeds(row))}
                    print(json.dumps(request), file=file)
            answer = _program.run(["model", "run", str(path), "--requests", str(requests)], {})
        if "error" in answer:
            reason = answer["error"].removeprefix(f"{path}: ").removeprefix(f"{folder}{os.sep}")
            raise _program.Refused(f"sliceproof refuses the prepared file: {reason}")
        outputs = [_tensors.from_tensors(result["outputs"]) for result in answer["results"]]
        saturated = sum("saturated" in result for result in answer["results"])
        return [np.stack([output[value.name] for output in outputs]) for value in self.outputs], saturated


def _converted(model: onnx.ModelProto, inputs: Scope) -> tuple[list[Tensor], list[Tensor]]:
    results, checks = convert(model, inputs)
    if not all(isinstance(y, Tensor) for y in results):
        raise Unsupported("an output is a sequence, or doesn't depend on the inputs: remove it from the graph")
    return results, checks


def _loaded(model: onnx.ModelProto) -> Any:
    try:
        return session(model)
    except Exception:  # such as tf2onnx's Erfc, which the plain graph does know
        return None


@contextmanager
def _deep_recursion(tensors: int) -> Iterator[None]:
    """Raises Python's limit on recursion, since the quantizer recurses from the outputs back to the inputs."""
    limit = sys.getrecursionlimit()
    sys.setrecursionlimit(limit + 10 * tensors)
    try:
        yield
    finally:
        sys.setrecursionlimit(limit)


def _choose(
    precisions: list[Precision],
    attempt: Callable[[Precision], list[Accuracy]],
    is_doubtful: Callable[[Precision], bool],
    statistics: Mapping[Tensor, Statistics],
    may_split: bool,
) -> tuple[Precision, Precision]:
    """Finds the least precision that is accurate on the samples' ranges, and then room for the extremes that costs them nothing.

    It returns the one with room, and the one without."""

    def differ(reach: float, other: float) -> bool:
        return any(s.widened(reach).range(k) != s.widened(other).range(k) for s in statistics.values() for k in (0.25, 2))

    def is_accurate(tried: list[Accuracy], margin: float) -> bool:
        return not any(accuracy.misses(margin) for accuracy in tried)

    ordinary: list[Accuracy] = []
    for least in precisions:
        try:
            tried = attempt(replace(least, reach=1))
        except Inexact:
            if least == precisions[-1]:
                raise
            ordinary = []
            continue
        # The tails may not be what is wrong.
        if least.tails and ordinary and all(b.is_as_good_as(a) for a, b in zip(tried, ordinary)) and not is_doubtful(replace(least, reach=1, tails=False)):
            precisions = precisions[:-1]
            least = precisions[-1]
            break
        plain, ordinary = replace(least, reach=1), tried
        if least == precisions[-1] or is_accurate(ordinary, _MARGINS[least]) and not is_doubtful(plain):
            break
    finer = [each for each in precisions[precisions.index(least) :] if may_split or each.split == least.split]
    finer += [replace(each, spill=True) for each in finer if may_split and each.split]
    for reach in [math.inf] + [_SOME_REACH] * differ(_SOME_REACH, math.inf):
        fair = None  # the least precision that is worse, but still as good as any model is asked to be
        for precision in (replace(each, reach=reach) for each in finer):
            try:
                tried = attempt(precision)
            except Unsupported:  # the extremes are too far apart, as they can be for a softmax
                continue
            if all(a.is_as_good_as(b) for a, b in zip(tried, ordinary)):
                return precision, plain
            fair = fair or (precision if is_accurate(tried, max(_MARGINS.values())) else None)
        if fair:
            return fair, plain
    return plain, plain


def prepare(
    model: onnx.ModelProto, samples: Mapping[str, ArrayLike], out: Path, labels: ArrayLike | None, bits: int | None
) -> Report:
    p = Preparation(model, samples)
    truth = None if labels is None else np.asarray(labels).reshape(-1)
    if truth is not None and len(truth) != p.rows:
        raise ValueError(f"there are {len(truth)} labels for {p.rows} samples")
    shuffled = np.random.default_rng(0).permutation(p.rows)
    values = sum(t.size for t in ancestors(p.numeric))
    held_out, calibration = np.split(shuffled, [max(1, min(p.rows // 4, _MAX_HELD_OUT, max(16, 2**32 // values)))])

    def accuracies(expected: list[Array], outputs: list[Array], rows: Array) -> dict[str, Accuracy]:
        known, groups = None if truth is None else truth[rows], p.groups(statistics, rows)
        return {value.name: compare(x, y.reshape(x.shape), known, groups) for value, x, y in zip(p.outputs, expected, outputs)}

    # The precision is chosen without the held-out samples, so that the report is no better than the truth.
    trial = calibration[: max(8, min(2000, 2**28 // values))]
    expected = p.expected(trial)
    p.refuse_missing(trial, expected)
    truly = p.expected(held_out)
    statistics = p.statistics(calibration)

    def attempt(precision: Precision) -> list[Accuracy]:
        return list(accuracies(expected, p.run(session(p.quantize(statistics, precision)), trial), trial).values())

    weights = sum(x.size for t in ancestors(p.numeric) if t.op != "Embed" for x in t.args if not isinstance(x, Tensor))
    precisions = [Precision(bits)] if bits else [*_MARGINS] + [_WITH_TAILS] * any(s.limits for s in statistics.values())
    may_split = weights <= _FEW_WEIGHTS
    is_doubtful = partial(p.is_doubtful, statistics, rows=trial, may_split=may_split)
    precision, plain = _choose(precisions, attempt, is_doubtful, statistics, may_split)

    def save(precision: Precision) -> tuple[list[Array], int, bool]:
        prepared, watch = p.watched(statistics, precision, trial)
        p.refuse_unmeasured([np.concatenate(both) for both in zip(expected, truly)], statistics, watch)
        metadata = {entry.key: entry.value for entry in model.metadata_props if entry.key != WATCH}
        metadata |= {entry.key: entry.value for entry in prepared.metadata_props}
        helper.set_model_props(prepared, metadata | {"sliceproof.salt": secrets.token_hex(32)})
        with tempfile.TemporaryDirectory(dir=out.parent) as folder:
            draft = Path(folder, "prepared.onnx")
            onnx.save(prepared, draft)
            answer = p.proved(draft, held_out)
            os.replace(draft, out)
        return *answer, watch.estimated

    try:
        proved, saturated, estimated = save(precision)
    except _program.Refused:  # the room for the extremes may pass a limit that only the importer knows
        if precision == plain:
            raise
        precision = plain
        proved, saturated, estimated = save(precision)
    notes = []
    if precision.split:
        notes.append("Each product is split in two for accuracy, which doubles the weights. bits=16 prevents that.")
    if precision.tails:
        notes.append("Some samples are far larger than the others, so their input is read in parts, with weights for each part.")
    if precision.spill:
        notes.append("Rare categories or bytes have products of their own, which adds half as many again.")
    if precision.reach < math.inf:
        notes.append("Room for every category and byte would cost accuracy, so rare ones may saturate. Their results say so.")
    if estimated:
        notes.append("The worst case of its rounding errors is too wide to be of use, so near ties are marked by an estimate of them.")
    if saturated:
        notes.append(f"In {saturated} of those a value was beyond its calibrated range, or too near a tie, and so saturated.")
    if p.was_quantized:
        notes.append("The model was quantized already. The first figures compare with its weights, and float activations.")
    # The plain graph is prepare's own reading of the file, so only the file itself can show a fault in that.
    original = {}
    if not p.original:
        notes.append("ONNX Runtime can't load the original, so the figures compare only with prepare's reading of it.")
    elif p.was_quantized:
        original = accuracies(p.run(p.original, held_out, p.inputs[0].fixed_batch), proved, held_out)
    measured = accuracies(truly, proved, held_out)
    return Report(measured, precision.bits, len(calibration), len(held_out), notes, original, saturated)
