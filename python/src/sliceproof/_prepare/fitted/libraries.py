"""Which module reads a model. Each has names_of, method_of, predict and read, and none imports its library before it must."""

import importlib
from typing import Any

_MODULES = {"xgboost": "xgboost", "lightgbm": "lightgbm", "catboost": "catboost", "sklearn": "estimators"}


def of(model: Any) -> Any:
    """Returns None for what is no model of these libraries."""
    packages = {base.__module__.partition(".")[0] for base in type(model).__mro__}
    return next((importlib.import_module(f"{__package__}.{module}") for package, module in _MODULES.items() if package in packages), None)
