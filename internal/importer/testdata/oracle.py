"""Reads a JSON list of {Path, Inputs} from standard input, and writes a line for each with what ONNX Runtime makes of it:
{Outputs} or {Error}. Inputs and outputs go by name, then by request, then by element."""

import json
import math
import os
import sys

import numpy as np
import onnxruntime as ort

DTYPES = {"tensor(float)": np.float32, "tensor(int8)": np.int8, "tensor(uint8)": np.uint8, "tensor(int64)": np.int64}


def run(case):
    options = ort.SessionOptions()
    options.intra_op_num_threads = 1
    options.graph_optimization_level = ort.GraphOptimizationLevel.ORT_ENABLE_BASIC
    options.add_session_config_entry("session.disable_quant_qdq", "1")
    # These two change a quantized graph's arithmetic, whatever that setting says.
    rounding = ["DoubleQDQPairsRemover", "WeightBiasQuantization"]
    session = ort.InferenceSession(case["Path"], options, providers=["CPUExecutionProvider"], disabled_optimizers=rounding, enable_fallback=False)
    batches = {}
    for x in session.get_inputs():
        shape = [d if isinstance(d, int) else 1 for d in x.shape]
        rows = np.array(case["Inputs"][x.name], DTYPES[x.type])
        size = math.prod(shape) // rows.shape[1]
        batches[x.name] = np.resize(rows, [-(-len(rows) // size), *shape])
    runs = [session.run(None, dict(zip(batches, map(np.asarray, feed)))) for feed in zip(*batches.values())]
    outputs = (np.nan_to_num(np.stack(parts)).reshape(len(runs) * size, -1)[: len(rows)] for parts in zip(*runs))
    return {y.name: values.tolist() for y, values in zip(session.get_outputs(), outputs)}


def answer(case):
    try:
        return {"Outputs": run(case)}
    except Exception as error:
        return {"Error": str(error)}


if __name__ == "__main__":
    ort.set_default_logger_severity(4)
    for case in json.load(sys.stdin):
        # An invalid file can crash ONNX Runtime, so each has a process of its own.
        if os.fork() == 0:
            print(json.dumps(answer(case)), flush=True)
            os._exit(0)
        if os.wait()[1] != 0:
            print(json.dumps({"Error": "crashed"}), flush=True)
