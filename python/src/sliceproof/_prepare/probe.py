"""Looking for a request within the samples' ranges that a quantized file scores wrongly, with no mark.

Samples seldom lie where rounding decides a score: on a jump or a steep slope, near a divisor of 0, or in a row of nearly equal
values. So this goes there. It is a search, and can miss a place.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from onnxruntime.capi.onnxruntime_pybind11_state import Fail, InvalidArgument  # type: ignore[import-untyped]

from .graph import Array
from .preparation import Preparation, Proved, run_each
from .report import MAX_COLUMNS
from .writer import session

Request = list[Array]  # a tensor for each input

_HALVINGS = 20


@dataclass
class Miss:
    output: str
    share: float  # of its range
    proved: str
    expected: str

    def __str__(self) -> str:
        return f"{self.output}: a request within the samples' ranges gets {self.proved} with no mark, where the float model gives {self.expected}"


class Probe:
    def __init__(self, p: Preparation, rows: Array, expected: list[Array], count: int, run: Callable[[Preparation, Array], list[Array]]) -> None:
        """Adds about count requests to some samples. run is the float model, and expected its outputs for those."""
        self._p, self._rows, self._run, self._random = p, rows, run, np.random.default_rng(0)
        self._outputs = [i for i, y in enumerate(expected) if y.dtype.kind == "f"]
        self._ends = [(np.fmin.reduce(x.samples), np.fmax.reduce(x.samples)) if x.samples.dtype.kind in "fi" and x.samples.itemsize > 1 else None for x in p.inputs]
        # A float that is whole in every sample may be a count or a category, and stays whole.
        self._smooth = [(np.nan_to_num(x.samples) % 1 != 0).any(0) if ends else None for x, ends in zip(p.inputs, self._ends, strict=True)]
        self._ranges = {i: _scale(expected[i]) for i in self._outputs}
        self._tried: list[tuple[Request, list[Array]]] = []
        self._refused: list[Request] = []  # by the float model, or without a finite score
        self._tried += [([x.samples[row, ...] for x in p.inputs], [y[k : k + 1] for y in expected]) for k, row in enumerate(rows)]
        for _ in range(count // (2 * _HALVINGS)):
            self._try(self._with_other_bytes(self._mixed()))
            self._close_in(self._mixed(), self._mixed())
            for request in self._shrunk(self._mixed()):
                self._try(request)
        self._ranges = {i: max(self._ranges[i], min(_range(np.array([y[i] for _, y in self._tried])), 1)) for i in self._outputs}

    @property
    def requests(self) -> list[Request]:
        return [request for request, _ in self._tried]

    def worst(self, path: Path, limit: float) -> Miss | None:
        """Returns the worst of a file's misses by over some share. ONNX Runtime runs the file to find them, and sliceproof confirms them."""
        p, runner = self._p.on(self.requests), session(path)
        shares = []
        for row, (_, expected) in enumerate(self._tried):
            try:
                shares.append(self._miss(p.run(runner, np.array([row])), expected).share)
            except Exception:  # noqa: BLE001 ONNX Runtime's errors have no other class in common. The card refuses such a request.
                shares.append(0)
        suspects = np.flatnonzero(np.array(shares) > limit / 2)  # The two round differently.
        return _worst(self._confirmed(p, path, suspects), limit) or self._scored_though_refused(path)

    def _scored_though_refused(self, path: Path) -> Miss | None:
        if not self._refused:
            return None
        p = self._p.on(self._refused)
        results, _ = run_each(path, map(p.feeds, range(len(self._refused))), [p.outputs[0].name])
        scored = (each for each in results if not (each.refusal or each.is_marked or each.has_unknown))
        return next((Miss(p.outputs[0].name, np.inf, str(each.outputs[0].ravel()[0]), "no result") for each in scored), None)

    def worst_of(self, proved: Proved, expected: list[Array], limit: float) -> Miss | None:
        """Does the same for other samples, which have been run already."""
        return _worst((self._miss([y[k] for y in proved.outputs], [y[k : k + 1] for y in expected]) for k in np.flatnonzero(~proved.marked)), limit)

    def _confirmed(self, p: Preparation, path: Path, rows: Array) -> Iterator[Miss]:
        results, _ = run_each(path, map(p.feeds, rows), [value.name for value in p.outputs]) if rows.size else ([], 0)
        return (self._miss(each.outputs, self._tried[row][1]) for row, each in zip(rows, results, strict=True) if not each.refusal and not each.is_marked)

    def _miss(self, outputs: list[Array], expected: list[Array]) -> Miss:
        misses = []
        for i in range(len(expected)):
            if i not in self._outputs:
                got, wanted = outputs[i].astype(expected[i].dtype).astype(str).ravel(), expected[i].astype(str).ravel()
                at = (got != wanted).argmax()
                misses.append(Miss(self._p.outputs[i].name, float(got[at] != wanted[at]), got[at], wanted[at]))
                continue
            got, wanted = (y[i].ravel().astype(np.float64) for y in (outputs, expected))
            # A score beyond the samples' is held to its own size.
            shares = np.nan_to_num(np.abs(got - wanted) / np.maximum(np.abs(wanted), self._ranges[i] or 1), nan=np.inf)
            at = shares.argmax()
            misses.append(Miss(self._p.outputs[i].name, shares[at], f"{got[at]:.4g}", f"{wanted[at]:.4g}"))
        return max(misses, key=lambda miss: miss.share)

    def _try(self, request: Request) -> list[Array] | None:
        """Keeps a request, and returns the float model's outputs, if it has any."""
        try:
            outputs = self._run(self._p.on([request]), np.zeros(1, int))
        except (ValueError, Fail, InvalidArgument):
            outputs = []
        if not outputs or not all(np.isfinite(outputs[i]).all() for i in self._outputs):
            self._refused.append(request)
            return None
        self._tried.append((request, outputs))
        return outputs

    def _mixed(self) -> Request:
        """Returns a sample with about half of its values from another."""
        a, b = self._random.choice(self._rows, 2)
        return [np.where(self._random.random(x.tensor.shape) < 0.5, x.samples[a, ...], x.samples[b, ...]) for x in self._p.inputs]

    def _with_other_bytes(self, request: Request) -> Request:
        """Nothing reports a flag or a byte that is beyond the samples'."""
        return [x ^ self._random.integers(0, 2 if x.dtype == bool else 4, x.shape).astype(x.dtype) if x.itemsize == 1 else x for x in request]

    def _between(self, a: Request, b: Request, share: float) -> Request:
        return [
            np.where(smooth, z := np.clip(x + share * (y - x), *ends), np.rint(z)).astype(x.dtype) if ends and smooth is not None else x
            for x, y, ends, smooth in zip(a, b, self._ends, self._smooth, strict=True)
        ]

    def _close_in(self, a: Request, b: Request) -> None:
        """Halves the way between two requests, and keeps to the half in which the score changes more."""
        b = self._between(a, b, 1)
        of_a, of_b = self._try(a), self._try(b)
        for _ in range(_HALVINGS):
            if not of_a or not of_b or self._miss(of_a, of_b).share < 0.01 or not (of_middle := self._try(middle := self._between(a, b, 0.5))):
                return
            if self._miss(of_a, of_middle).share > self._miss(of_b, of_middle).share:
                b, of_b = middle, of_middle
            else:
                a, of_a = middle, of_middle

    def _shrunk(self, request: Request) -> Iterator[Request]:
        """Brings a request ever nearer to zero, to one whose rows are flat, and to one whose inputs are equal."""
        flat = [x.mean(-1, keepdims=True) if x.dtype.kind == "f" and x.ndim else x for x in request]
        model = request[self._random.integers(len(request))]
        equal = [model if (x.shape, x.dtype) == (model.shape, model.dtype) else x for x in request]
        for goal in [[np.zeros_like(x) for x in request], flat] + [equal] * (len(request) > 1):
            yield from (self._between(request, goal, 1 - 4.0**-k) for k in range(1, 8))


def _worst(misses: Iterator[Miss], limit: float) -> Miss | None:
    return max((miss for miss in misses if miss.share > limit), key=lambda miss: miss.share, default=None)


def _scale(y: Array) -> float:
    """Returns the size by which a small score's error is measured. That is the samples' range, unless it dwarfs many of them."""
    sizes = np.abs(y[np.isfinite(y) & (y != 0)])
    small = float(np.quantile(sizes, 0.04)) if sizes.size and y[0].size <= MAX_COLUMNS else np.inf
    return max(small, min(_range(y), 1)) if small < _range(y) / 1000 else _range(y)


def _range(y: Array) -> float:
    return float(np.ptp(y[np.isfinite(y)])) if np.isfinite(y).any() else 0
