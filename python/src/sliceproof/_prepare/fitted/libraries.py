"""Which module reads a model. Each has names_of, method_of, predict and read, and none imports its library before it must."""

import importlib
import inspect
import re
from typing import Any

from ..graph import Unsupported

_MODULES = {"xgboost": "xgboost", "lightgbm": "lightgbm", "catboost": "catboost", "sklearn": "estimators"}
_ANSWERS = {"predict", "predict_proba", "decision_function", "transform"}
#: The methods that have no part in a fitted model's answers.
_HARMLESS = re.compile(r"_*(partial_)?fit.*|_run_search|score|[gs]et_params|set_\w+_request|get_feature_names_out|_more_tags|__(init|repr|str|[gs]etstate|sklearn_\w+)__")


def _package(kind: type) -> str:
    return kind.__module__.partition(".")[0]


def _is_known(kind: type) -> bool:
    # imbalanced-learn's pipeline differs from scikit-learn's only in training.
    return _package(kind) in (*_MODULES, "builtins", "abc", "typing") or kind.__module__ == "imblearn.pipeline"


def of(model: Any) -> Any:
    """Returns None for what is no model of these libraries."""
    packages = set(map(_package, type(model).__mro__))
    return next((importlib.import_module(f"{__package__}.{module}") for package, module in _MODULES.items() if package in packages), None)


def own_class(model: Any) -> type:
    """Returns the library's class whose answers a model or a step gives. It raises Unsupported if other code has any part in those."""
    known = [kind for kind in type(model).__mro__ if _is_known(kind)]
    added = [(name, value) for kind in type(model).__mro__ if kind not in known for name, value in vars(kind).items() if inspect.isroutine(value) or isinstance(value, property)]
    added += [(name, value) for name, value in getattr(model, "__dict__", {}).items() if callable(value)]
    for name, _ in added:
        if not _HARMLESS.fullmatch(name) and (name in _ANSWERS or any(name in vars(kind) for kind in known)):
            raise Unsupported(f"its {type(model).__name__} has its own {name}, and prepare reads only the libraries' own classes: give it those, and do the rest outside the proof")
    return known[0]
