"""Usage: prepared.py DIR FLOAT.onnx...

Quantizes each float model, whose samples are in FLOAT.npz, and writes the files into DIR. Beside each NAME.onnx goes
NAME.json: some requests, the outputs that reference.py gives for them, and the nodes that are too far from ONNX Runtime's."""

import json
import logging
import multiprocessing
import sys
import zlib
from pathlib import Path

import numpy as np
import onnx
from onnx import helper
from onnxruntime.quantization import CalibrationDataReader, QuantFormat, quantize_static

import reference

sys.path.insert(0, str(Path(__file__).parents[4] / "python/src"))
from sliceproof._prepare.preparation import Preparation  # noqa: E402
from sliceproof._prepare.quantize import Precision  # noqa: E402
from sliceproof._prepare.rewrite import rewrite  # noqa: E402
from sliceproof._prepare.search import Quantizing  # noqa: E402
from sliceproof._prepare.writer import session  # noqa: E402
from sliceproof._tensors import to_tensors  # noqa: E402

REQUESTS = 8
# Models that also go through quantize_static. The last has a mask, and is refused.
STATIC = ("ft_transformer-dynamo", "vit-script17", "dlrm-script17", "bert-dynamo")


def far_nodes(model, feeds, values):
    """Lists the quantizing nodes that are further from ONNX Runtime's than a code, or than softmax.go and normalize.go allow, given the same inputs."""
    cut = onnx.ModelProto.FromString(model.SerializeToString())
    writers = {name: node for node in model.graph.node for name in node.output}
    nodes = [n for n in cut.graph.node if n.op_type == "QuantizeLinear" and n.input[0] in writers]
    given = {node.output[0]: np.asarray(values[node.output[0]]) for node in nodes}
    del cut.graph.output[:]
    for node, (name, codes) in zip(nodes, given.items()):
        cut.graph.input.append(helper.make_tensor_value_info(name, helper.np_dtype_to_tensor_dtype(codes.dtype), None))
        node.output[0] = name + " by the runtime"
        cut.graph.output.add(name=node.output[0])
    far = []
    for node, ours, theirs in zip(nodes, given.values(), session(cut, 1).run(None, feeds | given) if nodes else []):
        source = writers[node.input[0]]
        while source.op_type in ("Clip", "Max", "Min", "Slice", "Gather", "Reshape", "Transpose") and source.input[0] in writers:
            source = writers[source.input[0]]
        relative = {"Softmax": 2**-11, "LayerNormalization": 2**-9, "RMSNormalization": 2**-9}.get(source.op_type, 0)
        gap = np.abs(ours.astype(int) - theirs)
        if (gap > 1 + relative * np.abs(theirs.astype(int))).any():
            far.append(f"{source.name} is {gap.max()} codes from ONNX Runtime")
    return far


def write(path, model, preparation, rows):
    onnx.save(model, path)
    answers = {"Requests": [], "Reference": [], "Far": []}
    for row in rows:
        feeds = preparation.feeds(row)
        values = reference.trace(model, feeds)
        answers["Requests"].append({"inputs": to_tensors(feeds)})
        answers["Reference"].append([reference.floats(values[y.name]).ravel().tolist() for y in model.graph.output])
        answers["Far"] += far_nodes(model, feeds, values) if row in rows[:2] else []
    path.with_suffix(".json").write_text(json.dumps(answers))


class Samples(CalibrationDataReader):
    def __init__(self, preparation, rows):
        self.feeds = map(preparation.feeds, rows)

    def get_next(self):
        return next(self.feeds, None)


def quantize(source):
    logging.disable(logging.WARNING)
    np.seterr(all="ignore")
    out = Path(sys.argv[1])
    preparation = Preparation(onnx.load(source), np.load(source.with_suffix(".npz")), rewrite)
    quantizing = Quantizing(preparation)
    requests, calibration = np.split(np.arange(preparation.rows), [REQUESTS])
    other = [Precision(8), Precision(12), Precision(16, noise=1e-6)][zlib.crc32(source.name.encode()) % 3]
    statistics = quantizing.statistics(calibration)
    for precision in (Precision(16), other):
        model = quantizing.written(statistics, precision)
        write(out / f"{source.stem}.{'split' if precision.noise < 1 else precision.bits}.onnx", model, preparation, requests)
    for form in (QuantFormat.QDQ, QuantFormat.QOperator) if source.stem in STATIC else ():
        path = out / f"{source.stem}.{form.name}.onnx"
        quantize_static(onnx.load(source), path, Samples(preparation, calibration), quant_format=form, per_channel=True)
        if source.stem != STATIC[-1]:
            write(path, onnx.load(path), preparation, requests)


if __name__ == "__main__":
    with multiprocessing.Pool(min(8, multiprocessing.cpu_count())) as pool:
        pool.map(quantize, map(Path, sys.argv[2:]), 1)
