"""Reads a JSON list of {Path, Inputs} from standard input, and writes a line for each with what ONNX Runtime makes of it:
{Outputs} or {Error}. Inputs and outputs go by name, then by request, then by element. A case may also have a Nudge."""

import json
import math
import os
import sys

import numpy as np
import onnxruntime as ort

DTYPES = {"tensor(float)": np.float32, "tensor(int8)": np.int8, "tensor(uint8)": np.uint8, "tensor(int64)": np.int64}
FIXED_POINT = {"Softmax", "LayerNormalization", "SimplifiedLayerNormalization", "RMSNormalization"}
ROUNDED_BIAS = {"Conv", "ConvTranspose", "Gemm"}


def nudged(path, nudge, seed):
    """Returns the file with a small number added to the result of each inner node that is proved in fixed point, or whose bias is rounded.

    In a file in floats, those are the functions that ONNX Runtime approximates. With a seed, only a random half of their values are nudged."""
    import onnx  # few cases need it, and it would slow every fork

    model = onnx.load(path)
    graph = model.graph
    graph.node.append(onnx.helper.make_node("Constant", [], ["nudge"], value=onnx.numpy_helper.from_array(np.float32(nudge))))
    rounded = [n for n in graph.node if n.op_type in FIXED_POINT or n.op_type in ROUNDED_BIAS and len(n.input) > 2]
    if any(entry.key == "sliceproof.floats" for entry in model.metadata_props):
        rounded = [n for n in graph.node if n.op_type in ("Gelu", "Tanh")]
    for node in [n for n in rounded if n.output[0] not in [y.name for y in graph.output]]:
        result = node.output[0]
        node.output[0] += " before the nudge"
        if seed:
            graph.node.append(onnx.helper.make_node("RandomUniformLike", [node.output[0]], [f"{result} drawn"], seed=float(seed)))
            graph.node.append(onnx.helper.make_node("Round", [f"{result} drawn"], [f"{result} chosen"]))
            graph.node.append(onnx.helper.make_node("Mul", [f"{result} chosen", "nudge"], [f"{result} nudge"]))
        graph.node.append(onnx.helper.make_node("Add", [node.output[0], f"{result} nudge" if seed else "nudge"], [result]))
    return model.SerializeToString()


def run(case):
    options = ort.SessionOptions()
    options.intra_op_num_threads = 1
    options.graph_optimization_level = ort.GraphOptimizationLevel.ORT_ENABLE_BASIC
    options.add_session_config_entry("session.disable_quant_qdq", "1")
    # These two change a quantized graph's arithmetic, whatever that setting says.
    rounding = ["DoubleQDQPairsRemover", "WeightBiasQuantization"]
    file = nudged(case["Path"], case["Nudge"], case["Seed"]) if case.get("Nudge") else case["Path"]
    session = ort.InferenceSession(file, options, providers=["CPUExecutionProvider"], disabled_optimizers=rounding, enable_fallback=False)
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
