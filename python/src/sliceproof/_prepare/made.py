"""Requests of arrays that the comparison makes of the samples. Those of a fitted model's table are made in fitted/samples.py."""

from collections.abc import Iterable, Iterator, Sequence

import numpy as np
import onnx
from onnx import numpy_helper

from .comparison import Kind, Model, Trials
from .graph import Array
from .preparation import Request

_MAX_SMALL = 16  # values of a constant that a request may be compared with. A larger one is weights
_MAX_CONSTANTS = 64
_FEWEST, _VALUES = 18, 1 << 18  # requests, and the values that they may compute, however few the samples are
_HUGE = 1e9  # From here on, a constant is a mask or stands for infinity.
_LIKELY, _ODD = 1000, 150  # requests. The samples count among the likely ones


def affordable(samples: int, values: int) -> int:
    """Returns how many requests may be made, if the file computes so many values for each. They should take less time than all the rest."""
    return max(_FEWEST, samples // 2 + _VALUES // values)


def around(samples: Sequence[Request], file: onnx.ModelProto, count: int, has_jumps: bool, model: Model) -> list[Trials]:
    """Makes all kinds of requests for a file, about count in all at most. Only at a jump can last bits give another answer."""
    mixed = likely(samples, max(0, min(count * 2 // 3, _LIKELY - len(samples))) * has_jumps, model)
    return [mixed, *odd(samples, constants_of(file), min(count - len(mixed.requests), _ODD), model)]


def constants_of(model: onnx.ModelProto) -> list[float]:
    """Lists the numbers that a file may treat unlike their neighbours: those of its small constants, and of its nodes' attributes."""
    attributes = [a for node in model.graph.node for a in node.attribute]
    tensors = [t for t in (*model.graph.initializer, *(a.t for a in attributes if a.HasField("t"))) if np.prod(t.dims) <= _MAX_SMALL]
    arrays = [x for x in (numpy_helper.to_array(t) for t in tensors if not t.external_data) if x.dtype.kind in "fiu"]
    arrays += [np.array(a.floats) for a in attributes if len(a.floats) <= _MAX_SMALL] + [np.array(a.f) for a in attributes if a.HasField("f")]
    # A lone number is the likeliest to be a threshold.
    return list(dict.fromkeys(float(value) for x in sorted(arrays, key=np.size) for value in x.ravel() if abs(value) < _HUGE))


def mixed(given: Array, count: int, random: np.random.Generator) -> Array:
    """Returns rows whose values each come from any of some rows.

    The fewer those are, the more of the floats lie between two of theirs, or a little beyond. A value that is whole in all stays whole."""
    shape = count, *given.shape[1:]
    x, other = (np.take_along_axis(given, random.integers(len(given), size=shape), 0) for _ in range(2))
    if x.dtype.kind != "f":
        return x
    between = x + random.uniform(-0.5, 1.5, shape) * (other - x)
    between = np.where((np.nan_to_num(given) % 1 != 0).any(0), between, np.rint(between))
    return np.where((random.random(shape) < 2 / len(given)) & (np.abs(between) <= np.finfo(x.dtype).max), between, x).astype(x.dtype)


def likely(samples: Sequence[Request], count: int, model: Model) -> Trials:
    """Mixes the samples that have the first one's shapes."""
    random = np.random.default_rng(0)
    alike = [each for each in samples if all(x.shape == samples[0][name].shape for name, x in each.items())]
    arrays = {name: mixed(np.stack([each[name] for each in alike]), count, random) for name in samples[0] if count}
    return Trials.of("requests that were mixed of the samples", Kind.LIKELY, [{name: x[i, ...] for name, x in arrays.items()} for i in range(count)], model)


def _held(values: Iterable[float], dtype: np.dtype[np.generic]) -> Array:
    """Returns those of some values that a type holds."""
    wanted = np.array(list(values), np.float64)
    with np.errstate(invalid="ignore", over="ignore"):
        held = wanted.astype(dtype)
    return np.asarray(held[~np.isinf(held)] if dtype.kind == "f" else held[held == wanted])


def _around(constants: Sequence[float], dtype: np.dtype[np.generic]) -> Array:
    """Returns each constant, its negative, and their neighbours in a type."""
    both = np.array([sign * value for value in constants[:_MAX_CONSTANTS] for sign in (1, -1)])
    if dtype.kind != "f":
        return _held(np.concatenate([np.floor(both) + step for step in (-1, 0, 1)]), dtype)
    held = _held(both, dtype)
    with np.errstate(over="ignore"):
        return _held(np.concatenate([held, held, *(np.nextafter(held, dtype.type(end)) for end in (-np.inf, np.inf))]), dtype)


def odd(samples: Sequence[Request], constants: Sequence[float], count: int, model: Model) -> list[Trials]:
    """Makes about count requests, by putting a zero, a gap, a negative number or a constant in the place of a sample's numbers."""
    random = np.random.default_rng(0)
    types = {name: x.dtype for name, x in samples[0].items() if x.dtype.kind in "fiub"}

    def changed(name: str, values: Array, count: int) -> Iterator[Request]:
        """The first request has all values of an input changed. Then each place is changed alone, and the rest have a third changed."""
        places = random.permutation(samples[0][name].size)
        for i in range(count if len(values) else 0):
            sample = samples[int(random.integers(len(samples)))]
            x = sample[name]
            is_alone = 0 < i and (i <= len(places) or i % 2)
            where = np.arange(x.size).reshape(x.shape) == places[i % len(places)] % x.size if is_alone else random.random(x.shape) < (1 / 3 if i else 1)
            yield {**sample, name: np.where(where, random.choice(values, x.shape), x)}

    groups = []
    for name, dtype in types.items():
        each = max(1, count // len(types) // 6)
        for what, value in {"a zero": 0, "a gap": np.nan, "a negative number": -1}.items():
            requests = list(changed(name, _held([value], dtype), min(each, samples[0][name].size + 4)))
            groups.append(Trials.of(f"requests with {what} in {name!r}", Kind.ODD, requests, model))
        near = _around(constants, dtype)
        requests = list(changed(name, near, min(3 * each, 2 * len(near) * samples[0][name].size)))
        groups.append(Trials.of(f"requests with one of its constants in {name!r}", Kind.ODD, requests, model))
    return groups
