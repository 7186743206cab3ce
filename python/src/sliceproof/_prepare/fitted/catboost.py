"""CatBoost's trees, from the JSON that it saves.

CatBoost keeps only a hash of each category, so the categories come from the samples. Its splits test statistics of the
target, which it looks up by a hash of one category, or of a combination of categories and of other splits' answers.
"""

import json
import math
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from ..graph import Array, Unsupported
from . import forest, links
from .features import Coded, Feature, Graph, Matrix, Number, Scores, Source, cases_of, is_gap
from .forest import Forest, Tree
from .samples import rows_of, with_columns

_LINKS = {
    "Identity": "RMSE MAE MAPE Quantile MultiQuantile Expectile Huber Lq LogCosh LogLinQuantile MultiRMSE MultiRMSEWithMissingValues Cox "
    "YetiRank YetiRankPairwise PairLogit PairLogitPairwise QueryRMSE QuerySoftMax LambdaMart",
    "Exp": "Poisson Tweedie",
    "Sigmoid": "Logloss CrossEntropy Focal MultiClassOneVsAll MultiLogloss MultiCrossEntropy",
    "Softmax": "MultiClass",
}
_MIXER, _EMPTY = np.uint64(0x4906BA494954CB65), 2**64 - 1  # of its hash tables
_MAX_COMBINATIONS = 1 << 24  # that are hashed to find those of one table
_MAX_LISTED = 1 << 12  # If there are so few, the card lists them all, and so doesn't show which were seen in training.
_FEWER = "train it with max_ctr_complexity=1"


def _link(model: Any) -> str:
    return links.link_of(model.get_all_params()["loss_function"].partition(":")[0], _LINKS)


def method_of(model: Any) -> str:
    return "predict_proba" if _link(model) in ("Sigmoid", "Softmax") else "predict"


def names_of(model: Any) -> Any:
    return None if model.feature_names_[0] == "0" else model.feature_names_


def predict(model: Any, rows: Any, method: str) -> Any:
    return model.predict(rows, prediction_type="Probability") if method == "predict_proba" else model.predict(rows)


@dataclass
class _Digit:
    """One part of a combination."""

    code: str
    hashed: Array  # for each code, what goes into the combination's hash


def _keys(feature: Feature) -> tuple[Source, list[Any], list[Any]]:
    """Returns a column, its categories, and what CatBoost is given for each of them and for a gap."""
    if not isinstance(feature, Number) or feature.source.given is None:
        raise Unsupported("it takes another step's result for a category: give CatBoost the column itself")
    column = feature.source.given
    values = column.dtype.categories.tolist() if column.dtype.name == "category" else column.tolist()
    keys = sorted({value for value in values if isinstance(value, (str, int, float)) and not is_gap(value)})
    return feature.source, keys, [value if isinstance(value, str) or is_gap(value) else int(value) for value in cases_of(feature, keys)]


def _saved(model: Any, x: Matrix, cases: dict[int, list[Any]]) -> Any:
    """Returns the model's JSON, with the hash of each case."""
    import catboost

    known = {i: [value for value in values if not is_gap(value)] for i, values in cases.items()}
    count = max(map(len, known.values()), default=0)
    rows = with_columns(rows_of(x.sample, [0] * count), {i: (values * count)[:count] for i, values in known.items()}) if cases else None
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder, "model.json")
        model.save_model(str(path), format="json", pool=catboost.Pool(rows, cat_features=list(cases)) if cases else None)
        return json.loads(path.read_bytes())


class _Features:
    """Makes the feature that each of the model's splits tests."""

    def __init__(self, g: Graph, model: Any, x: Matrix) -> None:
        self.g, self.names, self.list = g, model.feature_names_, list(x.features)
        columns = {i: _keys(x.features[i]) for i in model.get_cat_feature_indices()}
        self.saved = _saved(model, x, {i: cases for i, (_, _, cases) in columns.items()})
        info = self.saved["features_info"]
        if info.get("text_features") or info.get("embedding_features"):
            raise Unsupported("it has text_features or embedding_features")
        self.numbers = {each["feature_index"]: each for each in info.get("float_features", [])}
        self.places = {each["feature_index"]: each["flat_feature_index"] for each in info.get("categorical_features", [])}
        hashes = {each["value"]: each["hash"] for each in info.get("cat_features_hash", [])}
        self.categories: dict[int, _Digit] = {}
        for k, i in self.places.items():
            source, keys, cases = columns[i]
            # A hash has 32 bits and a sign. The last stands for any unseen value, and so is none of those.
            hashed = np.append(np.array([0 if is_gap(value) else hashes[str(value)] for value in cases]).astype(np.int32), 1 << 40)
            if source.dtype is object:
                source.compare_gaps(hashed[-3], hashed[-2])
            self.categories[k] = _Digit(g.code(source, keys, [*map(is_gap, cases[len(keys) :]), False]), hashed)
        # A split's index counts the borders of the numbers, then the categories that are tested alone, then the borders of the statistics.
        first = sum(len(each.get("borders") or []) for each in self.numbers.values()) + sum(len(each.get("values", [])) for each in info.get("categorical_features", []))
        self.statistics = dict(enumerate([ctr for ctr in info.get("ctrs", []) for _ in ctr["borders"]], first))
        self.made: dict[Any, int] = {}
        self.combinations: dict[str, tuple[str, Array]] = {}

    def test(self, split: dict[str, Any]) -> tuple[int, float, bool]:
        """Returns a split's feature, its limit, and whether a gap is below that."""
        if split["split_type"] == "FloatFeature":
            number = self.numbers[split["float_feature_index"]]
            return number["flat_feature_index"], float(np.float32(split["border"])), number["nan_value_treatment"] != "AsTrue"
        ctr = self.statistics[split["split_index"]] if split["split_type"] == "OnlineCtr" else None
        if (key := id(ctr) if ctr else (split["cat_feature_index"], split["value"])) not in self.made:
            self.made[key] = len(self.list)
            self.list.append(self._statistic(ctr) if ctr else Coded(*self._equals(split)))
        return self.made[key], float(np.float32(split["border"])) if ctr else 0.5, True

    def _lacking(self, elements: list[dict[str, Any]]) -> Unsupported:
        names = " or ".join(repr(self.names[self.places[each["cat_feature_index"]]]) for each in elements if "cat_feature_index" in each)
        return Unsupported(f"the samples lack a category of {names} that it was trained on, and CatBoost keeps only its hash: give samples with every category, such as the training data")

    def _equals(self, test: dict[str, Any]) -> tuple[str, Array]:
        digit = self.categories[test["cat_feature_index"]]
        if not (equal := digit.hashed == np.array(test["value"]).astype(np.int32)).any():
            raise self._lacking([test])
        return digit.code, equal.astype(np.int64)

    def _digit(self, element: dict[str, Any]) -> _Digit:
        g = self.g
        if element["combination_element"] == "cat_feature_value":
            return self.categories[element["cat_feature_index"]]
        if element["combination_element"] == "cat_feature_exact_value":
            code, equal = self._equals(element)
            return _Digit(g.node("Gather", equal, code), np.arange(2))
        number, border = self.numbers[element["float_feature_index"]], np.float32(element["border"])
        if not isinstance(feature := self.list[number["flat_feature_index"]], Number):
            raise Unsupported(f"it combines categories with an encoder's result: {_FEWER}")
        g.notes.add("The card shows the thresholds that CatBoost combines with categories.")
        x = g.numbers([feature], np.float32)
        above = g.node("Not", g.node("LessOrEqual", x, np.array(border))) if number["nan_value_treatment"] == "AsTrue" else g.node("Greater", x, np.array(border))
        return _Digit(g.cast(above, np.int64), np.arange(2))

    def _combination(self, elements: list[dict[str, Any]], seen: Array) -> tuple[str, Array]:
        """Returns the code of a combination, and the hash for each code."""
        g, digits, hashes = self.g, [self._digit(element) for element in elements], np.zeros(1, np.uint64)
        if (count := math.prod(len(digit.hashed) for digit in digits)) > _MAX_COMBINATIONS:
            raise Unsupported(f"it combines categories in {count:,} ways: {_FEWER}")
        for digit in digits:
            hashes = (_MIXER * (hashes[:, None] + _MIXER * digit.hashed.astype(np.uint64))).ravel()
        if not np.isin(seen, hashes).all():
            raise self._lacking(elements)
        if len(digits) == 1:
            return digits[0].code, hashes
        number = g.cast(digits[0].code, np.float64)
        for digit in digits[1:]:
            number = g.node("Add", g.node("Mul", number, np.array(float(len(digit.hashed)))), g.cast(digit.code, np.float64))
        if count > _MAX_LISTED:
            g.notes.add(f"The card shows which combinations of categories were seen in training. To hide them, {_FEWER}.")
        keys = np.flatnonzero(np.isin(hashes, seen)) if count > _MAX_LISTED else np.arange(1 << (count - 1).bit_length())
        code = g.find(number, keys.astype(np.float64), np.arange(len(keys)), len(keys))
        return code, np.append(hashes[keys.clip(max=count - 1)], np.uint64(_EMPTY))

    def _statistic(self, ctr: dict[str, Any]) -> Coded:
        table, border = self.saved["ctr_data"][ctr["identifier"]], ctr["target_border_idx"]
        entries, stride = table["hash_map"], table["hash_stride"]
        seen = np.array([int(key) for key in entries[::stride]], np.uint64)
        order = np.argsort(seen)[: np.count_nonzero(seen != _EMPTY)]
        seen, counts = seen[order], np.array([entries[i::stride] for i in range(1, stride)], np.float32).T[order]
        if (key := json.dumps(ctr["elements"])) not in self.combinations:
            self.combinations[key] = self._combination(ctr["elements"], seen)
        code, hashes = self.combinations[key]
        counts = counts[np.searchsorted(seen, hashes).clip(max=len(seen) - 1)] * np.isin(hashes, seen)[:, None]
        match ctr["ctr_type"]:
            case "Counter" | "FeatureFreq":
                good, total = counts[:, 0], np.float32(table["counter_denominator"])
            case "Borders":
                good, total = counts[:, border + 1 :].sum(1), counts.sum(1)
            case "Buckets":
                good, total = counts[:, border], counts.sum(1)
            case "BinarizedTargetMeanValue" | "FloatTargetMeanValue":
                good, total = counts.T
            case kind:
                raise Unsupported(f"prepare doesn't know its ctr_type, {kind}")
        prior, weight, shift, scale = (np.float32(ctr[name]) for name in ("prior_numerator", "prior_denomerator", "shift", "scale"))
        return Coded(code, ((good + prior) / (total + weight) + shift) * scale)


def _symmetric(features: _Features, saved: dict[str, Any], width: int) -> Tree:
    """All splits of a level are the same. The last of the list gives the highest bit of the leaf's number, and is made the root."""
    tests = [features.test(split) for split in reversed(saved["splits"] or [])] + [(0, 0, True)]
    leaves = 1 << len(tests) - 1
    feature, limit, gap_is_yes = (np.repeat(each, 1 << np.arange(len(tests))) for each in zip(*tests, strict=True))
    yes = np.append(2 * np.arange(leaves - 1) + 1, np.full(leaves, -1))
    values = np.concatenate([np.zeros((leaves - 1, width)), np.reshape(saved["leaf_values"], (leaves, width))])
    weights = np.array(saved.get("leaf_weights") or [1] * leaves)
    return Tree(yes, yes + 1, feature, limit, gap_is_yes, values, np.concatenate([weights.reshape(1 << level, -1).sum(1) for level in range(len(tests))]))


def _nested(features: _Features, root: dict[str, Any], width: int) -> Tree:
    nodes, yes = [root], []
    for node in nodes:
        yes.append(len(nodes) if "split" in node else -1)
        nodes += [node["left"], node["right"]] if "split" in node else []
    feature, limit, gap_is_yes = map(np.array, zip(*(features.test(node["split"]) if "split" in node else (0, 0, True) for node in nodes), strict=True))
    cover = np.array([node.get("weight", 0) for node in nodes], float)
    for i in np.flatnonzero(np.array(yes) > 0)[::-1]:
        cover[i] = cover[yes[i]] + cover[yes[i] + 1]
    return Tree(np.array(yes), np.array(yes) + 1, feature, limit, gap_is_yes, np.array([np.resize(node.get("value", 0.0), width) for node in nodes], float), cover)


def read(g: Graph, model: Any, x: Matrix, method: str) -> Scores:
    features, link = _Features(g, model, x), _link(model)
    if len(features.statistics) and model.get_all_params()["loss_function"].startswith(("MultiRMSE", "MultiLogloss", "MultiCrossEntropy")):
        g.doubts.add("CatBoost's JSON doesn't say which of several targets a category's statistic is of. Raise one_hot_max_size above the number of categories")
    scale, bias = features.saved["scale_and_bias"]
    base = np.array(bias, float).reshape(-1)
    trees = [_symmetric(features, tree, len(base)) for tree in features.saved.get("oblivious_trees", [])]
    trees += [_nested(features, tree, len(base)) for tree in features.saved.get("trees", [])]
    for tree in trees:
        tree.values *= scale
    sums = forest.write(g, Forest(trees, base, forest.as_float32), features.list)
    if method == "predict_proba":
        return links.both_classes(g, links.linked(g, sums, link))
    # Only the regressor's predict applies the link.
    return links.linked(g, sums, link) if type(model).__name__ == "CatBoostRegressor" else sums
