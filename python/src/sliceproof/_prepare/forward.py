"""Holding a module's export to its own forward. What follows holds the new file to that export."""

import functools
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
import onnx

from . import comparison, doubles, ladder, made
from .comparison import Kind, Model, OfSize, Trials
from .convert import ATTENDS, SPREAD_NAN, requirements
from .graph import EXACT, Array, Unsupported
from .preparation import Request
from .sweep import ADVICE
from .writer import session_with

_NEAR = 1e-4  # of an output's size. Two libraries' float32 sums differ by far less, and a misread step by far more
_WORK = 1 << 36  # products, which the samples may take in all. So may the requests that are made of them
_MAX_TRIED, _LEAST_TRIED, _MAX_VALUES = 1000, 8, 1 << 20
_MAX_ODD, _TINY = 300, 1e-30
_LEAST_VARYING, _MAX_BATCH, _BATCH_VALUES = 32, 500, 1 << 17  # However large the model is, so many samples are tried.
_DOUBTS = ["it draws random numbers, or a row's answer depends on the others in the batch"]


@dataclass
class Lengths:
    axes: Mapping[str, int]
    greatest: int
    untraced: Sequence[int]  # those at which the module doesn't do as its export does


def tried(weights: int, rows: Mapping[str, Any], varies: bool) -> tuple[int, Array]:
    """Returns how many requests it is cheap to make, and the numbers of the samples to try. Those of one length go in one batch, which costs less."""
    count, some = len(next(iter(rows.values()))), [[np.asarray(x) for x in each[:100]] for each in rows.values()]
    values = sum(np.mean([x.size for x in each]) for each in some)
    positions = max(np.mean([x.size // x.shape[-1] if x.ndim > 1 else x.size if x.dtype.kind != "f" else 1 for x in each]) for each in some)
    most = int(np.clip(min(_WORK / max(weights * positions, 1), _MAX_VALUES / values), _LEAST_TRIED, _MAX_TRIED))
    samples = max(most, _LEAST_VARYING if varies else int(min(_BATCH_VALUES / values, _MAX_BATCH)))
    return most, np.sort(np.append(0, 1 + np.random.default_rng(0).permutation(count - 1)[: samples - 1]))


def refusal(forward: Model, request: Request) -> str | None:
    try:
        forward(request)
    except Exception as error:  # noqa: BLE001 A module may raise anything.
        return str(error).partition("\n")[0]
    return None


def _as_prepared(model: onnx.ModelProto, samples: Sequence[Request]) -> Model:
    """Runs the export. It refuses the made requests that the new file will mark, whatever ONNX Runtime makes of them."""
    names, required, attending = [value.name for value in model.graph.output], requirements(model), requirements(model, ATTENDS)
    watched = [node.input[0] for node in model.graph.node if node.op_type in SPREAD_NAN | {"ArgMax", "ArgMin", "TopK"}]
    file, given = session_with(model, [*required, *attending, *watched]), set(map(id, samples))

    def run(request: Request) -> list[Array]:
        values = dict(zip((value.name for value in file.get_outputs()), file.run(None, dict(request)), strict=True))
        for name in (name for name in required if not values[name].all()):
            raise ValueError(required[name])
        outputs = [values[name] for name in names]
        has_no_number = any(np.isnan(values[name]).any() for name in watched) or not all(np.isfinite(y).all() for y in outputs)
        if id(request) not in given and (has_no_number or not all(values[name].all() for name in attending)):
            raise ValueError("its result is marked")
        return outputs

    return run


def _together(forward: Model, samples: Sequence[Request], some: Array) -> list[Array]:
    """Gives the module a whole batch, as its owner would, unless it is written for one request."""
    alone = forward(samples[some[0]])
    try:
        outputs = forward({name: np.concatenate([samples[i][name] for i in some]) for name in samples[0]})
        return [y.reshape(len(some), *one.shape) for y, one in zip(outputs, alone, strict=True)]
    except Exception:  # noqa: BLE001 A module may raise anything.
        return list(Trials.of("", Kind.SAMPLES, samples, forward).ask(some))


def _odd(samples: Sequence[Request], constants: Sequence[float], count: int, forward: Model) -> list[Trials]:
    """The nearest neighbours of 0 would underflow in any quotient, so those tried are a little further off."""

    def normal(x: Array) -> Array:
        return np.where((x != 0) & (np.abs(x) < _TINY), np.copysign(_TINY, x), x).astype(x.dtype) if x.dtype.kind == "f" else x

    groups = made.odd(samples, constants, min(count, _MAX_ODD), forward)
    return [Trials.of(each.what, each.kind, [{name: normal(x) for name, x in request.items()} for request in each.requests], forward) for each in groups]


def branches_at(length: int) -> Unsupported:
    return Unsupported(f"it does something else at the length {length} than its export, which follows only one branch. {ADVICE}")


def _of_lengths(forward: Model, samples: Sequence[Request], lengths: Lengths, constants: Sequence[float], count: int) -> list[Trials]:
    """Raises Unsupported if the module branches on the length."""
    (longest,) = ladder.requests(samples, lengths.axes, [lengths.greatest])
    if (reason := refusal(forward, longest)) is not None:
        raise Unsupported(f"it fails at the length {lengths.greatest}, so give a smaller max_length: {reason}")
    for n in lengths.untraced:
        if refusal(forward, ladder.requests(samples, lengths.axes, [n])[0]) is None:
            raise branches_at(n)
    rungs = sorted({*ladder.lengths(lengths.greatest, constants if count == _MAX_TRIED else ()), *lengths.untraced})
    return ladder.trials(samples, lengths.axes, rungs, forward)


def compare(model: onnx.ModelProto, forward: Model, samples: Sequence[Request], count: int, tolerance: float | None, lengths: Lengths | None) -> str:
    """Returns a note for the report. count is how many requests it is cheap to make."""
    constants = [c for c in made.constants_of(model) if abs(c) < EXACT]  # A greater one stands for an infinity, and would overflow.
    file, shaken = _as_prepared(model, samples), doubles.shaken(model)
    if lengths:
        sizes = {tuple(np.size(y) for y in forward(each)) for each in samples[:_LEAST_TRIED] if refusal(forward, each) is None}
        if len(sizes) > 1:
            raise Unsupported("an output's length can't vary: end the model in a sum, a mean or a maximum over the positions, or pick one")
        groups = [Trials.of("samples", Kind.SAMPLES, samples, forward), *_of_lengths(forward, samples, lengths, constants, count)]
    else:
        groups = [Trials("samples", Kind.SAMPLES, samples, functools.partial(_together, forward, samples))]

    def with_other_last_bits(request: Request) -> list[Array]:
        """Moves the module's answer as last bits move the export's."""
        if not lengths and any(request is each for each in samples):  # Its answer in a batch may be another, which nothing excuses.
            return []
        runs = zip(forward(request), file(request), shaken(request), strict=True)
        return [np.where(moved == ours, theirs, theirs + (moved - ours) if theirs.dtype.kind == "f" else moved) for theirs, ours, moved in runs]

    groups += _odd(samples, constants, count, forward)
    names = [value.name for value in model.graph.output]
    verdict = comparison.compare(file, groups, names, OfSize(tolerance or _NEAR), subject="its forward", shaken=with_other_last_bits, doubts=_DOUBTS)
    greatest = max(accuracy.greatest or 0 for accuracy in verdict.outputs.values())
    return f"The original is PyTorch's export, which is within {greatest:.1g} of the module's own forward on {len(samples)} samples."
