"""Samples of tokens, which may differ in length, and the comparison with the original on them."""

from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np
import onnx
from numpy.typing import ArrayLike
from onnx import helper
from onnxruntime.capi.onnxruntime_pybind11_state import Fail, InvalidArgument  # type: ignore[import-untyped]

from .. import ladder, ports
from ..graph import Array, Unsupported
from ..preparation import run_file
from ..report import Report, compare, misses
from ..writer import session

_MAX_TOKENS, _LEAST_TRIED = 8192, 32  # More samples would take long, and change no verdict.
_MAX_MARKED = 0.02

Request = Mapping[str, Array]


class NoTransformer(Unsupported):
    """A model is not of the kind that norm-scaled rows are for."""


class _Report(Report):
    def __str__(self) -> str:
        _, figures = super().__str__().split("\n", 1)
        return f"Each token is scaled by its norm, so nothing was calibrated. Against ONNX Runtime, on {self.held_out} samples:\n{figures}"


def _is_mask(name: str) -> bool:
    return "mask" in name.lower()


def _rows_of(samples: Any, name: str) -> list[Array]:
    """Returns one input's tokens for each request, from an array, a tensor or lists of any lengths."""
    if name not in samples:
        raise ValueError(f"samples lacks the model's input {name!r}: give it as {{{name!r}: rows}}")
    rows = [np.asarray(row) for row in samples[name]]
    if any(row.size == 0 or row.size != max(row.shape, default=1) for row in rows):
        raise NoTransformer(f"a sample of {name!r} is not one row of tokens")
    return [row.ravel() for row in rows]


def _batch(request: Request) -> dict[str, Array]:
    return {name: row[None] for name, row in request.items()}


def _at_rung(original: Any, length: int, request: Request) -> Any:
    try:
        return original.run(None, _batch(request))
    except (Fail, InvalidArgument) as error:
        raise Unsupported(f"ONNX Runtime can't run it on {length} tokens, which max_length allows: {error}") from None


class Texts:
    """A request has a row for every input. Those of its tokens have one length, and any others are features of the whole request."""

    def __init__(self, model: onnx.ModelProto, samples: Mapping[str, Any], labels: ArrayLike | None, max_length: int | None) -> None:
        values = ports.declared_inputs(model)
        self.types = {value.name: np.dtype(helper.tensor_dtype_to_np_dtype(value.type.tensor_type.elem_type)) for value in values}
        columns = {name: [row.astype(dtype) for row in _rows_of(samples, name)] for name, dtype in self.types.items()}
        if len({len(rows) for rows in columns.values()}) > 1 or len(next(iter(columns.values()))) < 2:
            raise ValueError("samples must have the same number of rows for each input, and at least two")
        self.requests = [dict(zip(columns, rows, strict=True)) for rows in zip(*columns.values(), strict=True)]
        self._labels = None if labels is None else np.asarray(labels).reshape(-1)
        if self._labels is not None and len(self._labels) != len(self.requests):
            raise ValueError(f"there are {len(self._labels)} labels for {len(self.requests)} samples")
        lengths_of = {name: [len(row) for row in rows] for name, rows in columns.items()}
        of_tokens = max((lengths for name, lengths in lengths_of.items() if self.types[name].kind in "iu"), key=sum)
        self.tokens = [name for name, dtype in self.types.items() if lengths_of[name] == of_tokens and (dtype.kind != "f" or _is_mask(name))]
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

    def _length(self, request: Request) -> int:
        return len(request[self.tokens[0]])

    def _trial(self, sample: Request, turn: int, random: np.random.Generator) -> tuple[Request, Request]:
        """Returns what the original gets, and what the new file gets. That is the sample without its padding.

        The graph was traced at one length, and the samples may all have that one, or hide no token. So some are cut short, and some masked."""
        if not self.varies:
            return sample, sample
        mask = next((name for name in self.tokens if _is_mask(name)), None)
        kept = np.flatnonzero(sample[mask]) if mask and sample[mask].any() else np.arange(self._length(sample))
        first, end = 0 if self._fixed else kept[0], min(kept[-1] + 1, kept[0] + self.length)
        cut = random.integers(kept[0] + 1, end + 1) if self._labels is None else end
        if mask and turn == 3:
            sample = {**sample, mask: sample[mask] * (np.arange(self._length(sample)) < cut)}
        request = {**sample, **{name: sample[name][first : cut if turn == 7 and not self._fixed else end] for name in self.tokens}}
        return sample if self._fixed else request, request

    def _trials(self) -> list[tuple[int, Request, Request]]:
        """Lists some samples, each with its number."""
        trials: list[tuple[int, Request, Request]] = []
        random, tokens = np.random.default_rng(0), 0
        for number in random.permutation(len(self.requests)):
            trials.append((int(number), *self._trial(self.requests[number], len(trials) % 8, random)))
            if (tokens := tokens + self._length(trials[-1][2])) > _MAX_TOKENS and len(trials) >= _LEAST_TRIED:
                break
        return trials

    def _rungs(self, request: Request) -> dict[int, Request]:
        """Stretches a request to each length of the ladder, with no token hidden."""
        if not self.is_open:
            return {}
        whole = {name: np.ones_like(row) if name in self.tokens and _is_mask(name) else row for name, row in request.items()}
        return {n: ladder.at_length(whole, dict.fromkeys(self.tokens, 0), n) for n in ladder.lengths(self.length)}

    def compare(self, model: onnx.ModelProto, path: Path, tolerance: float) -> Report:
        trials, names = self._trials(), [value.name for value in model.graph.output]
        rungs = self._rungs(trials[0][2])
        requests = {f"sample-{number}": _batch(ours) for number, _, ours in trials} | {f"length-{n}": _batch(request) for n, request in rungs.items()}
        proved = run_file(path, requests, names)
        is_marked = proved.marked[: len(trials)]
        original = session(model)
        try:
            runs = [original.run(None, _batch(theirs)) for _, theirs, _ in trials]
        except (Fail, InvalidArgument) as error:
            raise ValueError(f"ONNX Runtime refuses a sample: {error}") from None
        if (marked := int(is_marked.sum())) > _MAX_MARKED * len(trials):
            raise Unsupported(f"{marked} of {len(trials)} samples would be marked, for a token that overflows or is faint, or a mask that hides all")
        kept = np.flatnonzero(~is_marked)
        labels = None if self._labels is None else self._labels[[trials[i][0] for i in kept]]
        places = {n: i for i, n in enumerate(rungs, len(trials)) if not proved.marked[i]}
        made = [_at_rung(original, n, rungs[n]) for n in places]
        measured = {}
        for i, (name, ours) in enumerate(zip(names, proved.outputs, strict=True)):
            expected = np.stack([run[i] for run in runs])[kept]
            measured[name] = compare(expected, ours[kept].reshape(expected.shape), labels)
        if missed := misses(measured, tolerance):
            raise Unsupported(f"it would differ from the original. {'; '.join(missed)}. A greater tolerance= writes the file anyway")
        for i, (name, ours) in enumerate(zip(names, proved.outputs, strict=True)):
            ladder.check(name, list(places), np.stack([run[i] for run in made + runs]), ours[list(places.values())], tolerance, is_quantized=True)
        notes = [f"It takes 1 to {self.length} tokens. That cost is of the longest request."] * self.varies
        return _Report(measured, 16, 0, len(trials), notes, saturated=marked, row_cost=proved.row_cost)
