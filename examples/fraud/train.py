"""Trains a fraud model on a labelled CSV, quantizes it, and says what quantizing cost.

Writes into OUT:
  float.onnx, model.onnx   the model before and after quantize_static
  columns.json             which column is which value of a request, and each category's number
  claims.jsonl             a request for each held-out claim
  expected.json            ONNX Runtime's score for each of them, by ID
"""

import argparse
import csv
import json
import logging
from pathlib import Path

import numpy as np
import onnx
import onnxruntime as ort
from onnxruntime.quantization import CalibrationDataReader, QuantFormat, QuantType, quantize_static

from measures import accuracy, area_under_roc, average_precision, caught_in_top_tenth
from network import Network


def read(path, label, drop):
    """Returns the model's two inputs, the labels, and what the inputs' columns mean."""
    with open(path, newline="", encoding="utf-8-sig") as file:
        rows = list(csv.DictReader(file))
    if not rows or {row.get(label) for row in rows} != {"0", "1"}:
        raise SystemExit(f"{path} needs a column {label} of zeros and ones: name it with --label")
    numbers, categories = {}, {}
    for name in rows[0]:
        column = [row[name] for row in rows]
        if name != label and name not in drop:
            try:
                numbers[name] = np.array(column, np.float32)
            except ValueError:
                categories[name] = np.unique(column, return_inverse=True)
    if not numbers or not categories:
        raise SystemExit(f"{path} needs a column of numbers and a column of categories")
    inputs = {
        "categories": np.stack([index for _, index in categories.values()], axis=1).astype(np.int64),
        "numbers": np.stack(list(numbers.values()), axis=1),
    }
    columns = {"categories": {name: names.tolist() for name, (names, _) in categories.items()}, "numbers": list(numbers)}
    return inputs, np.array([row[label] == "1" for row in rows]), columns


class Calibration(CalibrationDataReader):
    def __init__(self, inputs):
        self.batches = iter([inputs])

    def get_next(self):
        return next(self.batches, None)


def score(path, inputs):
    return ort.InferenceSession(path, providers=["CPUExecutionProvider"]).run(None, inputs)[0][:, 0]


def request(id, inputs, row):
    datatypes = {"categories": "INT64", "numbers": "FP32"}
    tensors = [{"name": name, "shape": [1, x.shape[1]], "datatype": datatypes[name], "data": x[row].tolist()} for name, x in inputs.items()]
    return json.dumps({"id": id, "inputs": tensors}) + "\n"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("csv")
    parser.add_argument("out", type=Path)
    parser.add_argument("--label", default="FraudFound_P", help="the column that is 1 for fraud")
    parser.add_argument("--drop", nargs="*", default=["PolicyNumber"], help="columns to leave out")
    args = parser.parse_args()
    args.out.mkdir(parents=True, exist_ok=True)

    inputs, fraud, columns = read(args.csv, args.label, args.drop)
    random = np.random.default_rng(0)
    train, validation, test = np.split(random.permutation(len(fraud)), [len(fraud) * 7 // 10, len(fraud) * 8 // 10])

    def rows(which):
        return {name: x[which] for name, x in inputs.items()}

    network = Network([len(names) for names in columns["categories"].values()], inputs["numbers"][train], random)
    network.fit(rows(train), fraud[train], rows(validation), fraud[validation])
    onnx.save(network.to_onnx(), args.out / "float.onnx")

    # QOperator is the form whose scores ONNX Runtime reproduces bit for bit, and with
    # seven-bit weights (reduce_range) it does so on processors without VNNI too.
    logging.disable(logging.WARNING)  # its advice on preprocessing is for larger graphs
    quantize_static(args.out / "float.onnx", args.out / "model.onnx", Calibration(rows(train)),
                    quant_format=QuantFormat.QOperator, per_channel=True, reduce_range=True,
                    activation_type=QuantType.QUInt8, weight_type=QuantType.QInt8)

    scores = {
        "never fraud": np.full(len(test), -1.0),
        "float32": score(args.out / "float.onnx", rows(test)),
        "quantized": score(args.out / "model.onnx", rows(test)),
    }
    print(f"{len(test)} held-out claims, of which {fraud[test].sum()} are fraud")
    print(f"{'':12} {'accuracy':>9} {'average precision':>18} {'ROC AUC':>8} {'fraud in top 10%':>17}")
    for name, s in scores.items():
        measured = [f(s, fraud[test]) for f in (accuracy, average_precision, area_under_roc, caught_in_top_tenth)]
        print("{:12} {:9.2%} {:18.4f} {:8.4f} {:17.1%}".format(name, *measured))

    ids = [f"claim-{row}" for row in test]
    (args.out / "columns.json").write_text(json.dumps(columns, indent=1))
    (args.out / "claims.jsonl").write_text("".join(request(id, inputs, row) for id, row in zip(ids, test)))
    (args.out / "expected.json").write_text(json.dumps(dict(zip(ids, scores["quantized"].tolist()))))


if __name__ == "__main__":
    main()
