"""Finding how far each tensor can go on the values that a model is known to take, whether or not a sample has them.

Those are every row of a table, every category, and the limits of a byte or of a clipped integer. Each is tried alone, in
one sample. For each tensor, those that moved it furthest are then tried together, in many samples. That finds the true
limits of a sum. Behind other functions it is an estimate, and the file reports any activation that saturates.
"""

import math
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass

import numpy as np

from .algebra import is_scaling
from .calibrate import Statistics
from .graph import MOVES, Array, Tensor, ancestors
from .writer import Program

_VALUES_AT_ONCE = 1 << 23
_VALUES_IN_ALL = 1 << 29  # for each of the three searches
_MAX_ROWS = 1 << 17
_RANDOM_ROWS = 1 << 11


@dataclass(frozen=True)
class Choice:
    """Some elements of a tensor, and the values that they can take."""

    tensor: Tensor
    elements: slice
    values: Array


def _known_values(results: Sequence[Tensor], statistics: Mapping[Tensor, Statistics]) -> dict[Tensor, Array]:
    """Finds the tensors nearest to the proof whose values are known, and lists those with the weightiest first."""
    known: dict[Tensor, Array] = {}
    indices: dict[Tensor, Array] = {}  # An index can only be a row of its shortest table, whatever else reads it.
    seen, pending = set(), list(results)
    while pending:
        t = pending.pop()
        if t in seen or t.strings:
            continue
        seen.add(t)
        bounds = statistics[t].bounds
        if t.op == "Embed":
            table = np.asarray(t.args[1], np.float32).reshape(len(np.asarray(t.args[1])), -1)
            rows = np.argsort(-np.abs(table).max(1), kind="stable")
            known[t.source] = indices[t.source] = min(rows, indices.get(t.source, rows), key=len)
            pending += [] if t.source.raw else [t.source]
        elif t.op == "Lookup":
            values = np.unique(np.append(t.attributes["values"], t.attributes["default"]))
            known.setdefault(t, values[np.argsort(-np.abs(values))])
        elif t.op in MOVES or t.op == "Concat" or is_scaling(t) or not t.raw and t.op != "Input":
            pending += t.tensors
        elif t.integer and all(map(math.isfinite, bounds)):
            known.setdefault(t, np.array(bounds))
        elif len(set(t.tensors)) == 1:
            pending += t.tensors
    return known


def _choices(known: Mapping[Tensor, Array], rows: int, size: int) -> list[Choice]:
    """Gives each element a choice of its own if so many rows can try them all, and otherwise one to each tensor."""
    share = max(2, rows // len(known))
    choices = []
    for t, values in known.items():
        if t.size * len(values) <= share and t.size * len(known) * size <= _VALUES_IN_ALL // 16:
            choices += [Choice(t, slice(i, i + 1), values) for i in range(t.size)]
        else:
            choices.append(Choice(t, slice(None), values[:share]))
    return choices


def find_extremes(
    results: Sequence[Tensor], samples: Mapping[Tensor, Array], statistics: Mapping[Tensor, Statistics]
) -> None:
    """Adds the extremes to the statistics."""
    known = _known_values(results, statistics)
    if not known:
        return
    tensors = [t for t in ancestors(results) if not t.strings]
    measured = [t for t in tensors if t.raw or t.op not in ("Reshape", "Transpose", "Expand")]
    size = sum(t.size for t in measured)
    rows, step = min(_MAX_ROWS, _VALUES_IN_ALL // size), max(1, _VALUES_AT_ONCE // size)
    choices = _choices(known, rows, size)
    # A large model has no memory to spare for trying choices together.
    targets = [t for t in measured if not t.raw and not is_scaling(t) and size <= _VALUES_AT_ONCE]
    # Some samples are the background of each trial. The first of them is that of the trials of one choice.
    count = min(step, len(next(iter(samples.values()))), max(1, rows // max(1, 2 * len(targets))))
    background = {t: x[:count] for t, x in samples.items()}
    background |= dict(zip(known, Program(list(known), list(samples)).run(background)))
    program = Program(measured, list(background))

    def run(feeds: Mapping[Tensor, Array]) -> dict[Tensor, Array]:
        values = dict(zip(measured, program.run(feeds)))
        for t, x in values.items():
            if not (finite := np.isfinite(x)).all():
                x, values[t] = np.where(finite, x, np.nan), np.where(finite, x, 0)
            statistics[t].reach(*(f.reduce(x, 0 if t.raw else None) for f in (np.fmin, np.fmax)))
        return {t: values[t].reshape(len(values[t]), -1) for t in targets}

    def alone(choice: Choice) -> Iterator[tuple[Array, dict[Tensor, Array]]]:
        for first in range(0, len(choice.values), step):
            values = choice.values[first : first + step]
            feeds = {t: np.repeat(x[:1], len(values), 0) for t, x in background.items()}
            feeds[choice.tensor].reshape(len(values), -1)[:, choice.elements] = values[:, None]
            yield values, run(feeds)

    # For each element of each tensor, and each direction: every choice's best value, and where they all lead together.
    start = run({t: x[:1] for t, x in background.items()})
    total = {(t, sign): sign * start[t][0].astype(np.float64) for t in targets for sign in (-1, 1)}
    best: dict[tuple[Tensor, int], list[Array]] = {goal: [] for goal in total}
    for choice in choices:
        furthest = {goal: np.full(goal[0].size, -np.inf) for goal in total}
        for goal in total:
            best[goal].append(np.zeros(goal[0].size, np.float32))
        for values, found in alone(choice):
            for t, sign in total:
                moved = sign * (found[t] - start[t])
                further = np.flatnonzero(moved.max(0) > furthest[t, sign])
                moved = moved.take(further, 1)
                furthest[t, sign][further], best[t, sign][-1][further] = moved.max(0), values[moved.argmax(0)]
        for goal in total:
            total[goal] += furthest[goal]
    aims = dict.fromkeys(tuple(values[total[goal].argmax()] for values in best[goal]) for goal in total)
    for aim in list(aims)[: max(2, rows // count)]:
        feeds = {t: x.copy() for t, x in background.items()}
        for choice, value in zip(choices, aim):
            feeds[choice.tensor].reshape(len(feeds[choice.tensor]), -1)[:, choice.elements] = value
        run(feeds)
    # Behind a function, what goes furthest alone need not go furthest together. So some trials are left to chance.
    random = np.random.default_rng(0)
    for _ in range(min(rows, _RANDOM_ROWS) // count):
        feeds = {t: x.copy() for t, x in background.items()}
        for choice in choices:
            x = feeds[choice.tensor].reshape(len(feeds[choice.tensor]), -1)[:, choice.elements]
            x[:] = random.choice(choice.values, x.shape)
        run(feeds)
    for t in tensors:
        statistics[t].extremes = statistics[t].extremes or (statistics[t.source].extremes if t not in measured else None)
