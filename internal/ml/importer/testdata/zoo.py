"""Usage: zoo.py DIR

Writes quantized models into DIR. Beside each NAME.onnx, those that were already
there included, it writes NAME.json: random requests, and the outputs that ONNX
Runtime, with and without its optimizer, and reference.py give for them."""

import json
import logging
import multiprocessing
import sys
import zlib
from pathlib import Path

import numpy as np
import onnx
import onnxruntime as ort
from onnxruntime.quantization import CalibrationDataReader, QuantFormat, QuantType, quantize_static

import images
import networks
import reference
import tabular

ROWS = 512
INT8, UINT8 = QuantType.QInt8, QuantType.QUInt8

# The QOperator form leaves a node of these in floats, so they have no answers.
LEFT_IN_FLOATS = ("QOperator.images.squeeze_and_excite.", "QOperator.images.unet.")

# A name, the batch dimension, and the arguments of quantize_static.
SETTINGS = [
    ("u8s8_channel", "batch", dict(activation_type=UINT8, weight_type=INT8, per_channel=True)),
    ("s8s8_tensor", 1, dict(activation_type=INT8, weight_type=INT8)),
    ("u8u8_tensor", 4, dict(activation_type=UINT8, weight_type=UINT8)),
    ("s8s8_symmetric", "batch", dict(activation_type=INT8, weight_type=INT8, per_channel=True, extra_options={"ActivationSymmetric": True})),
    (
        "u8s8_options",
        "batch",
        dict(
            activation_type=UINT8,
            weight_type=INT8,
            per_channel=True,
            extra_options={"AddQDQPairToWeight": True, "DedicatedQDQPair": True, "QDQKeepRemovableActivations": True, "UseQDQContribOps": True},
        ),
    ),
]


def batches(model, random):
    """Returns ROWS requests, in batches of the size that the model takes."""
    size = model.graph.input[0].type.tensor_type.shape.dim[0].dim_value or ROWS

    def values(x):
        declared = x.type.tensor_type
        shape = [size] + [d.dim_value for d in declared.shape.dim[1:]]
        dtype = onnx.helper.tensor_dtype_to_np_dtype(declared.elem_type)
        if dtype == np.int64:
            rows = np.array(x.doc_string.split(), dtype)
            return random.integers(-rows, rows, shape)
        return (random.normal(size=shape) if dtype == np.float32 else random.integers(0, 256, shape)).astype(dtype)

    return [{x.name: values(x) for x in model.graph.input} for _ in range(ROWS // size)]


class Calibration(CalibrationDataReader):
    def __init__(self, feeds):
        self.feeds = iter(feeds)

    def get_next(self):
        return next(self.feeds, None)


def write_models(folder):
    def net(name, batch="batch"):
        return networks.Net(zlib.crc32(name.encode()), batch)

    def quantize(name, build, form, batch, arguments):
        n = net(name, batch)
        model = onnx.shape_inference.infer_shapes(build(n))
        calibration = Calibration(batches(model, n.random)[:64])
        # Seven-bit weights, or the sums would saturate on processors without VNNI.
        quantize_static(model, folder / f"{name}.onnx", calibration, quant_format=form, reduce_range=True, **arguments)

    for form in (QuantFormat.QOperator, QuantFormat.QDQ):
        for name, build in networks.FLOAT.items():
            for setting, batch, arguments in SETTINGS:
                quantize(f"{form}.{name}.{setting}", build, form, batch, arguments)
        for family in (tabular, images):
            for name, build in family.FLOAT.items():
                for setting, batch, arguments in SETTINGS[:3]:
                    quantize(f"{form}.{family.__name__}.{name}.{setting}", build, form, batch, arguments)
        for name, activation in networks.RARE_ACTIVATIONS.items():
            quantize(f"{form}.{name}.{SETTINGS[0][0]}", networks.perceptron(activation), form, *SETTINGS[0][1:])
    for name, build in (networks.BY_HAND | tabular.BY_HAND).items():
        onnx.save(build(net(name)), folder / f"other.{name}.onnx")


def run(path, feeds, level):
    options = ort.SessionOptions()
    options.log_severity_level = 3
    options.intra_op_num_threads = 1
    options.graph_optimization_level = level
    options.add_session_config_entry("session.qdqisint8allowed", "1")
    session = ort.InferenceSession(path, options, providers=["CPUExecutionProvider"])
    return [np.concatenate(parts) for parts in zip(*(session.run(None, feed) for feed in feeds))]


def write_answers(path):
    if path.name.startswith(LEFT_IN_FLOATS):
        return
    model = onnx.load(path)
    feeds = batches(model, np.random.default_rng(1))
    whole = {name: np.concatenate([feed[name] for feed in feeds]) for name in feeds[0]}
    answers = {
        "Inputs": whole.values(),
        "Runtime": run(path, feeds, ort.GraphOptimizationLevel.ORT_ENABLE_ALL),
        "Unfused": run(path, feeds, ort.GraphOptimizationLevel.ORT_DISABLE_ALL),
        "Reference": reference.run(model, whole),
    }
    path.with_suffix(".json").write_text(json.dumps({k: [x.reshape(ROWS, -1).tolist() for x in v] for k, v in answers.items()}))


if __name__ == "__main__":
    logging.disable(logging.WARNING)
    ort.set_default_logger_severity(3)
    folder = Path(sys.argv[1])
    write_models(folder)
    with multiprocessing.get_context("spawn").Pool(4) as pool:
        pool.map(write_answers, sorted(folder.glob("*.onnx")), 4)
