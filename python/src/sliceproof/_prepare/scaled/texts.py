"""Samples of tokens, which may differ in length, and the comparison with the original on them."""

import functools
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import numpy as np
import onnx
from numpy.typing import ArrayLike
from onnx import helper

from .. import ladder, lines, made, ports
from ..comparison import Kind, Model, OfSpread, Trials, compare
from ..convert import requirements
from ..forward import refusal
from ..graph import Array, Unsupported
from ..preparation import Request, run_each
from ..report import Report
from ..writer import session_with
from .padding import Padding, is_mask

_MAX_TOKENS, _LEAST_TRIED = 8192, 32  # More samples would take long, and change no verdict.
_MAX_MARKED, _MAX_BESIDE_JUMPS = 0.02, 0.5  # of the samples. Long before the latter, prepare warns
_WORST = 10  # times the tolerance: the error that one request may have
_BRIEF = 8  # tokens, beside which features are tried
_MAX_BRIEF = 100
_CAUSES = "for a token that overflows or is faint, a mask that hides all, a place that it lacks, a value beside a jump, or small features that it normalizes"


class NoTransformer(Unsupported):
    """A model is not of the kind that norm-scaled rows are for."""


class _Report(Report):
    def __str__(self) -> str:
        _, figures = super().__str__().split("\n", 1)
        return f"Each token is scaled by its norm, so nothing was calibrated. Against ONNX Runtime, on {self.held_out} samples:\n{figures}"


def _rows_of(samples: Any, name: str) -> list[Array]:
    """Returns one input's tokens for each request, from an array, a tensor or lists of any lengths."""
    if name not in samples:
        raise ValueError(f"samples lacks the model's input {name!r}: give it as {{{name!r}: rows}}")
    rows = [np.asarray(row) for row in samples[name]]
    if any(row.size == 0 or row.size != max(row.shape, default=1) for row in rows):
        raise NoTransformer(f"a sample of {name!r} is not one row of tokens")
    return [row.ravel() for row in rows]


def _original(model: onnx.ModelProto, names: list[str]) -> Model:
    """Gives some of the original's values. It refuses what the module would, if it is a module's export."""
    required = requirements(model)
    file = session_with(model, [*names, *required])

    def run(request: Request) -> list[Array]:
        values = file.run([*names, *required], dict(request))
        for ok, fault in zip(values[len(names) :], required.values(), strict=True):
            if not ok.all():
                raise ValueError(fault)
        return list(values[: len(names)])

    return run


class Texts:
    """A request has a row for every input. Those of its tokens have one length, and any others are features of the whole request."""

    def __init__(self, model: onnx.ModelProto, samples: Mapping[str, Any], labels: ArrayLike | None, max_length: int | None) -> None:
        values = ports.declared_inputs(model)
        self.types = {value.name: np.dtype(helper.tensor_dtype_to_np_dtype(value.type.tensor_type.elem_type)) for value in values}
        columns = {name: [lines.cast(name, row, dtype) for row in _rows_of(samples, name)] for name, dtype in self.types.items()}
        if len({len(rows) for rows in columns.values()}) > 1 or len(next(iter(columns.values()))) < 2:
            raise ValueError("samples must have the same number of rows for each input, and at least two")
        self.requests = [dict(zip(columns, rows, strict=True)) for rows in zip(*columns.values(), strict=True)]
        self._labels = None if labels is None else np.asarray(labels).reshape(-1)
        if self._labels is not None and len(self._labels) != len(self.requests):
            raise ValueError(f"there are {len(self._labels)} labels for {len(self.requests)} samples")
        lengths_of = {name: [len(row) for row in rows] for name, rows in columns.items()}
        of_tokens = max((lengths for name, lengths in lengths_of.items() if self.types[name].kind in "iu"), key=sum)
        self.tokens = [name for name, dtype in self.types.items() if lengths_of[name] == of_tokens and (dtype.kind != "f" or is_mask(name))]
        others = [name for name in self.types if name not in self.tokens]
        shapes = {value.name: [d.dim_value for d in value.type.tensor_type.shape.dim] for value in values}
        if any(len(shape) != 2 or shape[0] > 1 for shape in shapes.values()) or any(len(set(lengths_of[name])) > 1 or not max_length for name in others):
            raise NoTransformer("its inputs don't all have the shape [batch, tokens], or else [batch, features]")
        self._fixed, lengths = max(shapes[name][1] for name in self.tokens), set(of_tokens)
        self.varies, self.length = max_length is not None, max_length or max(lengths)
        self.is_open = self.varies and not self._fixed  # whether the original takes other lengths too
        if self._fixed and self.varies and self._fixed != max_length:
            raise ValueError(f"the model takes just {self._fixed} tokens: give max_length={self._fixed}, or export it with that axis left open")
        if len(lengths) > 1 and not self.varies:
            raise ValueError("the samples differ in length: pad them, or give max_length=")
        if self._fixed and lengths != {self._fixed}:
            raise ValueError(f"the model takes just {self._fixed} tokens, so pad every sample to that")
        if self.length < 2:
            raise NoTransformer("it takes a single token")
        self._axes, self._features = dict.fromkeys(self.tokens, 1), others
        self._given = [{name: row[None] for name, row in request.items()} for request in self.requests]
        self._padding = Padding.of(self._given, self.tokens, bool(self._fixed))

    def _length(self, request: Request) -> int:
        return ladder.length_of(request, self._axes)

    def _cut(self, request: Request, length: int) -> Request:
        return ladder.at_length(request, self._axes, min(length, self._length(request)))

    def _as_taken(self, original: Model) -> Model:
        """A file of one length gets each request padded, as its samples are. The new file has its answers only if padding changes nothing."""
        return (lambda request: original(self._padding.added(request, self._fixed))) if self._fixed and self.varies else original

    @functools.cached_property
    def _samples(self) -> dict[int, Request]:
        """Has some samples by their numbers, without their padding."""
        samples, tokens = dict[int, Request](), 0
        for number in map(int, np.random.default_rng(0).permutation(len(self._given))):
            samples[number] = self._cut(self._padding.removed(self._given[number]), self.length) if self.varies else self._given[number]
            if (tokens := tokens + self._length(samples[number])) > _MAX_TOKENS and len(samples) >= _LEAST_TRIED:
                break
        return samples

    def _with_other_features(self, random: np.random.Generator) -> list[Request]:
        """Puts features beside a few tokens, which costs little: each column's extremes, and those of other samples."""
        if not self._features:
            return []
        values = np.concatenate([np.concatenate([request[name] for request in self._given]) for name in self._features], 1)
        numbers = dict.fromkeys([*values.argmin(0), *values.argmax(0), *random.permutation(len(values))])
        return [self._cut(self._padding.removed(self._given[number]), min(_BRIEF, self.length)) for number in list(numbers)[:_MAX_BRIEF]]

    def _made(self, model: onnx.ModelProto, original: Model) -> Iterator[Trials]:
        """The graph was traced at one length, and the samples may all have that one, hide no token, or have no feature at a threshold."""
        random, samples = np.random.default_rng(0), list(self._samples.values())
        if not self.varies:
            return
        rungs = sorted({*ladder.lengths(self.length), *[self.length - 1] * bool(self._fixed)})
        yield from ladder.trials(samples, self._axes, rungs, original)
        repeated = ladder.at_length(self._cut(samples[0], 1), self._axes, self.length)
        yield Trials.of("requests of one token many times", Kind.ODD, [repeated], original)
        hidden = [self._padding.hiding(request, int(random.integers(1, self._length(request) + 1))) for request in samples[::8]]
        yield Trials.of("requests whose last tokens are hidden", Kind.ODD, hidden if self._padding.masks else [], original)
        if brief := self._with_other_features(random):
            yield Trials.of("requests with a sample's features and first tokens", Kind.LIKELY, brief, original)
            for group in made.odd([{name: request[name] for name in self._features} for request in brief], made.constants_of(model), _MAX_BRIEF, original):
                yield Trials.of(group.what, group.kind, [{**brief[i % len(brief)], **features} for i, features in enumerate(group.requests)], original)

    def measure(self, model: onnx.ModelProto, path: Path, names: Mapping[str, str]) -> dict[str, tuple[Array, Array]]:
        """Returns some values of the original, and the outputs of a file that stand for them, with a row for each of some requests."""
        random, original = np.random.default_rng(0), self._as_taken(_original(model, list(names)))
        requests = list(self._samples.values())
        requests += ladder.requests(requests, self._axes, np.arange(_LEAST_TRIED) % min(_BRIEF, self.length) + 1 if self.varies else [])
        # A sample's features may be round numbers, which no rounding changes.
        for request in self._with_other_features(random):
            shaken = {name: (request[name] * random.uniform(0.9, 1.1, request[name].shape)).astype(np.float32) for name in self._features}
            requests.append({**request, **{name: x for name, x in shaken.items() if self.types[name].kind == "f"}})
        pairs = []
        for request, result in zip(requests, run_each(path, requests, list(names.values()))[0], strict=True):
            if not result.refusal and not result.is_marked and refusal(original, request) is None:
                pairs.append((original(request), result.outputs))
        pairs = [pair for pair in pairs if all(np.isfinite(y).all() for y in pair[0])]
        if not pairs:
            raise Unsupported(f"every sample would be marked, {_CAUSES}")
        theirs, ours = ([np.stack([pair[side][i].ravel() for pair in pairs]) for i in range(len(names))] for side in (0, 1))
        return dict(zip(names, zip(theirs, ours, strict=True), strict=True))

    def compare(self, model: onnx.ModelProto, path: Path, tolerance: float, has_margins: bool) -> Report:
        names, samples = [value.name for value in model.graph.output], list(self._samples.values())
        original, doubts, labels = self._as_taken(_original(model, names)), [], None if self._labels is None else self._labels[list(self._samples)]
        if self._fixed and self.varies:
            doubts = [f"its answer depends on the padding, which the new file's requests lack: then leave out max_length, and send {self._fixed} tokens"]
            if all(self._length(request) == self._fixed for request in samples):  # They would show nothing of the lengths that are new.
                cuts, labels = np.random.default_rng(0).integers(self._fixed // 2, self._fixed + 1, len(samples)), None
                samples = [self._cut(request, n) for request, n in zip(samples, cuts, strict=True)]
        groups = [Trials.of("samples", Kind.SAMPLES, samples, original), *self._made(model, original)]
        verdict = compare(path, groups, names, OfSpread(tolerance, _WORST, is_quantized=True), labels=labels, doubts=doubts)
        if (marked := int(verdict.marked.sum())) > (_MAX_BESIDE_JUMPS if has_margins else _MAX_MARKED) * len(samples):
            raise Unsupported(f"{marked} of {len(samples)} samples would be marked, {_CAUSES}")
        notes = [f"It takes 1 to {self.length} tokens. That cost is of the longest request."] * self.varies
        return _Report(verdict.outputs, 16, 0, len(samples), notes, saturated=marked, row_cost=verdict.row_cost)
