"""Loading a model from a path: an ONNX file, a library's own file, or a folder of MLflow."""

import importlib
import json
from pathlib import Path
from typing import Any

import onnx

from ..graph import Unsupported
from . import libraries

# How a pickle begins, and each of joblib's compressions of one.
_PICKLES = (b"\x80\x02", b"\x80\x03", b"\x80\x04", b"\x80\x05", b"\x78", b"\x1f\x8b", b"BZh", b"\xfd7zXZ", b"\x5d\x00\x00", b"\x04\x22\x4d\x18")
_GIVE_THE_MODEL = "load the model with its library, and give prepare the model itself"


def load(path: Path, trust_pickle: bool) -> Any:
    if path.is_dir():
        return _of_mlflow(path, trust_pickle)
    with path.open("rb") as file:
        start = file.read(256)
    if start.startswith(b"tree"):
        import lightgbm

        return lightgbm.Booster(model_file=str(path))
    if start.startswith(b"CBM1"):
        return _of_catboost(path, "cbm")
    if start.startswith(b"{"):
        if b"learner" in start or b"Config" in start:
            return _of_xgboost(path)
        if b'"features_info"' in path.read_bytes():
            return _of_catboost(path, "json")
    is_pytorchs = start.startswith(b"PK") and (b"data.pkl" in start or path.suffix == ".pt2")
    if is_pytorchs or start.startswith(_PICKLES):
        if not trust_pickle:
            raise Unsupported("it is a pickle, and loading one runs whatever code is in it. If you trust the file, give trust_pickle=True")
        return _of_pytorch(path) if is_pytorchs else importlib.import_module("joblib").load(path)
    if start.startswith(b"PK") or start[8:10] == b'{"':
        raise Unsupported(f"it is an archive or a file of safetensors: {_GIVE_THE_MODEL}")
    return onnx.load(path)


def _of_pytorch(path: Path) -> Any:
    torch = importlib.import_module("torch")
    module = torch.export.load(path).module() if path.suffix == ".pt2" else torch.load(path, map_location="cpu", weights_only=False)
    if not isinstance(module, torch.nn.Module):
        raise Unsupported(f"it holds weights and no module: {_GIVE_THE_MODEL}")
    return module


def _of_catboost(path: Path, kind: str) -> Any:
    import catboost

    model = catboost.CatBoost().load_model(str(path), format=kind)
    # Only the regressor's predict gives a Poisson model's mean.
    return catboost.CatBoostRegressor().load_model(str(path), format=kind) if libraries.of(model).method_of(model) == "predict" else model


def _of_xgboost(path: Path) -> Any:
    """A file that a wrapper saved is loaded by that wrapper, whose predict stops at the best iteration."""
    import xgboost

    content = bytearray(path.read_bytes())  # Given a path, XGBoost would go by its ending.
    booster = xgboost.Booster(model_file=content)
    kind = json.loads(booster.attr("scikit_learn") or "{}").get("_estimator_type")
    if kind not in ("classifier", "regressor"):
        return booster
    model = xgboost.XGBClassifier(enable_categorical=True) if kind == "classifier" else xgboost.XGBRegressor(enable_categorical=True)
    model.load_model(content)
    return model


def _of_mlflow(folder: Path, trust_pickle: bool) -> Any:
    if not (folder / "MLmodel").is_file():
        raise Unsupported("it is a folder, and has no MLmodel as MLflow's have")
    import yaml

    flavors = yaml.safe_load((folder / "MLmodel").read_text()).get("flavors", {})
    for path in sorted((folder / flavors["pytorch"].get("model_data", "data")).glob("model.pt[h2]")) if "pytorch" in flavors else ():
        return load(path, trust_pickle)
    for name in ("xgboost", "lightgbm", "catboost", "onnx", "sklearn"):
        if not (flavor := flavors.get(name)):
            continue
        path = folder / (flavor.get("data") or flavor["pickled_model"])
        if path.suffix != ".skops":
            return load(path, trust_pickle)
        from skops import io

        # skops runs no code, unless it is told to trust a class that it doesn't know.
        if (unknown := io.get_untrusted_types(file=path)) and not trust_pickle:
            raise Unsupported(f"loading it runs the code of {', '.join(unknown):.200}. If you trust the folder, give trust_pickle=True")
        return io.load(path, trusted=unknown)
    raise Unsupported(f"its flavors are {', '.join(flavors)}: load the model with MLflow, and give prepare the fitted model itself")
