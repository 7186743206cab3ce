"""Reasons: how much of a raw score each group of columns accounts for (docs/guides/prepare.md, "Reasons").

A linear model's share is its columns' terms, less their mean over the samples. A tree's is found along the path to the leaf: each
split changes the mean of the training rows that are still on the path, and that change goes to the reason of the column that was
tested. That is Saabas's method, and XGBoost's approx_contribs. It depends only on the leaf, so each leaf carries its shares.
"""

import json
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np

from ..graph import Array, Unsupported
from .features import UNNAMED, Feature, Graph, Scores, Source

KEY = "sliceproof.reasons"
OUTPUT = "reasons"
Reasons = Mapping[str, Sequence[str | int]]
_MAX_REASONS, _MAX_NAME = 256, 256  # as in package receipt
_MAX_SUM = 1 << 28  # in its units, as in package trees


def assign(reasons: Reasons, labels: Sequence[Any], sources: Sequence[Source]) -> None:
    """Gives each column its reason's number. labels are the columns' names, or their numbers in a matrix."""
    if not isinstance(reasons, Mapping) or not 0 < len(reasons) <= _MAX_REASONS:
        raise ValueError(f'reasons must map from 1 to {_MAX_REASONS} names to lists of columns, such as {{"amount": ["billed", "paid"]}}')
    by_label, names = {str(label): source for label, source in zip(labels, sources, strict=True)}, list(reasons)
    for number, (name, columns) in enumerate(reasons.items()):
        if not isinstance(name, str) or not name.strip() or len(name.encode()) > _MAX_NAME:
            raise ValueError(f"a reason's name must be a string of 1 to {_MAX_NAME} bytes, and one is {name!r:.80}")
        if isinstance(columns, str) or not hasattr(columns, "__len__") or not len(columns):
            raise ValueError(f"the reason {name!r} must have a list of one or more columns")
        for column in columns:
            if (source := by_label.get(str(column))) is None:
                raise ValueError(f"the reason {name!r} has the column {column!r}, which the model doesn't take. Its columns are {list(labels)!s:.300}")
            if source.reason not in (UNNAMED, number):
                raise ValueError(f"the column {column!r} is in two reasons, {names[source.reason]!r} and {name!r}")
            source.reason = number


def portions(g: Graph, features: Sequence[Feature]) -> Array:
    """Returns each reason's part of each feature. A feature that is made of several reasons' columns, as a ratio may be, has equal parts."""
    parts = np.zeros((len(features), len(g.reasons) + 1))  # The last is UNNAMED.
    for i, feature in enumerate(features):
        if behind := list(g.reasons_behind(feature)):
            parts[i, behind] = 1 / len(behind)
    return parts[:, :-1]


def along_paths(levels: Sequence[Array], yes: Array, no: Array, values: Array, cover: Array, parts: Array) -> Iterator[tuple[Array, Array]]:
    """Yields the leaves of each level, and their shares by score and by reason.

    A level lists the children for yes of the level above, and then those for no. parts has the portions of each node's feature.
    """
    means = values.astype(np.float64)
    for level in reversed(levels):
        inner = level[yes[level] >= 0]
        weight_of_yes, weight = cover[yes[inner]].astype(np.float64), cover[yes[inner]] + cover[no[inner]].astype(np.float64)
        to_yes = np.divide(weight_of_yes, weight, out=np.full(len(inner), 0.5), where=weight > 0)[:, None]
        means[inner] = to_yes * means[yes[inner]] + (1 - to_yes) * means[no[inner]]
    shares = np.zeros((len(levels[0]), values.shape[1], parts.shape[1]))
    for level in levels:
        is_inner = yes[level] >= 0
        yield level[~is_inner], shares[~is_inner]
        inner = level[is_inner]
        shares = np.concatenate([shares[is_inner] + (means[child[inner]] - means[inner])[:, :, None] * parts[inner, None] for child in (yes, no)])


def unit_of(trees: Array, targets: Array, weights: Array, base: Array) -> float:
    """Returns the unit in which package trees would add the greatest of some sums.

    Shares are rounded to it. A share may be 0 in most leaves, and would otherwise be proved in several parts to keep its tiniest terms.
    """
    greatest = np.zeros((trees.max() + 1, len(base)))
    np.maximum.at(greatest, (trees, targets), np.abs(weights))
    return float(2.0 ** np.frexp((greatest.sum(0) + np.abs(base)).max() / (_MAX_SUM - 4 * len(greatest)))[1])


def of_product(g: Graph, features: Sequence[Feature], sample: Any, weights: Array, bias: Any) -> Scores:
    """Returns a linear model's scores and their shares. One wider product is cheaper to prove than one for each reason, but in the largest batches."""
    means, count, named = np.asarray(sample.astype(np.float64).mean(axis=0)).ravel(), weights.shape[1], len(g.reasons)
    of_shares = (weights[:, :, None] * portions(g, features)[:, None]).reshape(len(weights), count * named)
    return with_shares(g, g.product(features, np.hstack([weights, of_shares]), np.append(np.broadcast_to(bias, count), -means @ of_shares)), count)


def with_shares(g: Graph, y: str, count: int) -> Scores:
    """Takes apart a tensor that has some raw scores, and then the shares of each."""
    named = len(g.reasons)
    width = count * (1 + named)
    return Scores(g.pick(y, range(count), width), count, tuple(g.pick(y, range(first, first + named), width) for first in range(count, width, named or 1)))


def chosen(g: Graph, scores: Scores, method: str) -> str:
    """Returns the output. Of more than two classes it has the most probable one's shares."""
    if not scores.shares:
        raise Unsupported("reasons= needs a raw score that is a sum over trees or over columns, as boosted trees, forests and linear models have")
    if len(scores.shares) == 1:
        return scores.shares[0]
    if method != "predict_proba":
        raise Unsupported("reasons= takes a regressor of one target: train a model for each")
    best, y = g.node("ArgMax", scores.tensor, axis=1), scores.shares[0]
    for k, shares in enumerate(scores.shares[1:], 1):
        y = g.node("Where", g.node("Equal", best, np.array(k)), shares, y)
    return y


def metadata(g: Graph) -> dict[str, str]:
    return {KEY: json.dumps(g.reasons, ensure_ascii=False)} if g.reasons else {}
