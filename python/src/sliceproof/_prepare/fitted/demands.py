"""What a step or a model refuses, such as a gap or an infinite ratio. The step is asked, and the file then refuses or marks the same."""

import functools
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from ..graph import Array
from . import jumps, values
from .features import Coded, Feature, Graph, Matrix, Number, is_gap
from .samples import categories_of, is_sparse, rows_of, with_columns

_LARGEST = float(np.finfo(np.float32).max)
_FAR = 2.0**96  # A function that overflows only beyond this is as good as finite.
_SIZES = 2.0 ** np.arange(32, 128, 16)  # The limit of an input's size is one of these, so that it shows no scale.


def follow(g: Graph, x: Matrix, step: Callable[[Any], Any]) -> None:
    """step is a method, such as transform, which is given x."""
    row = rows_of(x.sample, [0])

    def refuses(places: Sequence[int], value: float | None) -> bool:
        if not places:
            return False
        changed = with_columns(row.toarray() if is_sparse(row) else row, {i: [value] for i in places})
        try:
            step(type(row)(changed) if is_sparse(row) else changed)
        except Exception:  # noqa: BLE001 Each library refuses with errors of its own.
            return True
        return False

    are_categories = categories_of(row)
    texts = {i: f for i, f in enumerate(x.features) if isinstance(f, Number) and f.source.dtype is object}
    for gap in None, np.nan:
        # A categorical column makes a NaN of None.
        some = [i for i in texts if gap is not None or are_categories[i] is None]
        for i in (i for i in some if refuses([i], gap)) if refuses(some, gap) else ():
            g.refuse(values.passes(g, texts[i], [], functools.partial(_is_that_gap, gap)))
    features = {i: f for i, f in enumerate(x.features) if isinstance(f, Coded) or f.source.dtype is not object}
    numbers = {i: f for i, f in features.items() if isinstance(f, Number) and are_categories[i] is None}
    reached = {i: _extremes(f) for i, f in features.items()}
    gaps = [i for i, f in features.items() if np.isnan(reached[i]).any() and (f, "gap") not in g.demanded]
    for i in (i for i in gaps if refuses([i], np.nan)) if refuses(gaps, np.nan) else ():
        g.demanded.add((features[i], "gap"))
        g.refuse(jumps.holds(g, features[i], np.isnan))
    numbers = {i: f for i, f in numbers.items() if (f, "range") not in g.demanded}
    # A ratio or a logarithm can be infinite, and a scaled column only overflows.
    unbounded = [i for i in numbers if not (np.abs(np.nan_to_num(reached[i], posinf=np.inf, neginf=np.inf)) <= _LARGEST).all() or _is_undefined(reached[i])]
    most = _LARGEST if (is_narrow := refuses(list(numbers), 2 * _LARGEST)) else float(np.finfo(np.float64).max)
    for i in (i for i in unbounded if refuses([i], np.inf)) if refuses(unbounded, np.inf) else ():
        g.demanded.add((numbers[i], "range"))
        g.refuse(jumps.holds(g, numbers[i], lambda v: np.abs(v.astype(np.float64)) > most, [-most, most]))
    for f in (f for i, f in numbers.items() if is_narrow and i not in unbounded and not f.is_as_given):
        g.demanded.add((f, "range"))
        limit_size(g, f)
    if refuses(list(numbers), -1) and not refuses(list(numbers), 1):
        test = np.less_equal if refuses(list(numbers), 0) else np.less
        for f in numbers.values():
            g.refuse(jumps.holds(g, f, lambda v: test(v, 0), [0]))


def _is_that_gap(gap: float | None, text: Any) -> bool:
    return is_gap(text) and (text is None) == (gap is None)


def _extremes(feature: Feature) -> Array:
    """Returns values of a feature, among which are NaN and the infinities if the feature can be those. The last is that of a gap."""
    if isinstance(feature, Coded):
        return feature.table.astype(np.float64)
    far = np.inf if feature.source.given is None else _FAR
    ends = feature.function(np.array([-far, far, np.nan], feature.source.dtype)).astype(np.float64)
    return np.append([np.nan, np.inf], ends) if feature.has_holes else ends


def _is_undefined(extremes: Array) -> bool:
    return bool(np.isnan(extremes[:-1]).any())


def limit_size(g: Graph, feature: Number) -> None:
    """Refuses a source that is so large that the feature may overflow float32."""
    sizes = np.abs(feature.function(np.concatenate([-_SIZES, _SIZES]).astype(feature.source.dtype))).reshape(2, -1).max(0)
    limit = _SIZES[sizes <= _LARGEST].max(initial=_SIZES[0])
    g.refuse(g.node("Greater", g.node("Abs", g.block([feature.source], np.float32)), np.array(limit, np.float32)))
