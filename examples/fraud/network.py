"""A small tabular network, in NumPy so that the example needs no framework: an embedding
table for each category, standardized numbers, and two hidden layers. Its ONNX graph is
the one that torch.onnx.export writes for the same network."""

import copy

import numpy as np
from onnx import TensorProto, helper, numpy_helper

EMBEDDING, HIDDEN = 4, (64, 32)
EPOCHS, BATCH, RATE, DECAY = 40, 128, 2e-3, 0.1


class Network:
    def __init__(self, table_sizes, numbers, random):
        self.random = random
        self.mean, self.deviation = numbers.mean(axis=0), np.maximum(numbers.std(axis=0), 1e-6)
        self.tables = [random.normal(0, 0.1, (rows, EMBEDDING)) for rows in table_sizes]
        widths = [len(table_sizes) * EMBEDDING + numbers.shape[1], *HIDDEN, 1]
        self.weights = [random.normal(0, fan_in**-0.5, (fan_in, width)) for fan_in, width in zip(widths, widths[1:])]
        self.biases = [np.zeros(width) for width in widths[1:]]

    def parameters(self):
        return self.tables + self.weights + self.biases

    def forward(self, categories, numbers):
        """Returns each layer's input, and then the log-odds."""
        found = [table[index] for table, index in zip(self.tables, categories.T)]
        layers = [np.hstack([*found, (numbers - self.mean) / self.deviation])]
        for w, b in zip(self.weights[:-1], self.biases):
            layers.append(np.maximum(layers[-1] @ w + b, 0))
        return layers, (layers[-1] @ self.weights[-1] + self.biases[-1])[:, 0]

    def gradients(self, categories, numbers, fraud):
        """Returns those of the cross-entropy, in the order of parameters()."""
        layers, odds = self.forward(categories, numbers)
        d = ((1 + np.tanh(odds / 2)) / 2 - fraud)[:, None] / len(fraud)
        weights, biases = [], []
        for x, w in zip(layers[::-1], self.weights[::-1]):
            weights, biases = [x.T @ d, *weights], [d.sum(axis=0), *biases]
            d = d @ w.T * (1 if x is layers[0] else x > 0)
        tables = [np.zeros_like(table) for table in self.tables]
        for i, table in enumerate(tables):
            np.add.at(table, categories[:, i], d[:, i * EMBEDDING : (i + 1) * EMBEDDING])
        return tables + weights + biases

    def fit(self, inputs, fraud, validation, validation_fraud):
        """Trains with AdamW, and keeps the epoch that does best on the validation claims."""
        moments = [np.zeros((2, *p.shape)) for p in self.parameters()]
        least, step = np.inf, 0
        for _ in range(EPOCHS):
            for rows in np.array_split(self.random.permutation(len(fraud)), -(-len(fraud) // BATCH)):
                step += 1
                gradients = self.gradients(inputs["categories"][rows], inputs["numbers"][rows], fraud[rows])
                for p, g, (mean, square) in zip(self.parameters(), gradients, moments):
                    mean += 0.1 * (g - mean)
                    square += 0.001 * (g * g - square)
                    p -= RATE * (mean / (1 - 0.9**step) / (np.sqrt(square / (1 - 0.999**step)) + 1e-8) + DECAY * p)
            _, odds = self.forward(**validation)
            if (loss := np.mean(np.logaddexp(0, odds) - validation_fraud * odds)) < least:
                least, best = loss, copy.deepcopy((self.tables, self.weights, self.biases))
        self.tables, self.weights, self.biases = best

    def to_onnx(self):
        nodes, constants = [], []

        def constant(values, dtype=np.float32):
            constants.append(numpy_helper.from_array(np.asarray(values, dtype), f"constant{len(constants)}"))
            return constants[-1].name

        def node(op, inputs, name, **attributes):
            nodes.append(helper.make_node(op, inputs, [name], name, **attributes))
            return name

        features = []
        for i, table in enumerate(self.tables):
            index = node("Gather", ["categories", constant(i, np.int64)], f"column{i}", axis=1)
            features.append(node("Gather", [constant(table), index], f"embedding{i}"))
        centred = node("Sub", ["numbers", constant(self.mean)], "centred")
        features.append(node("Div", [centred, constant(self.deviation)], "standardized"))
        x = node("Concat", features, "features", axis=1)
        for i, (w, b) in enumerate(zip(self.weights[:-1], self.biases)):
            x = node("Relu", [node("Gemm", [x, constant(w.T), constant(b)], f"hidden{i}", transB=1)], f"relu{i}")
        node("Gemm", [x, constant(self.weights[-1].T), constant(self.biases[-1])], "log_odds", transB=1)

        inputs = [
            helper.make_tensor_value_info("categories", TensorProto.INT64, ["batch", len(self.tables)]),
            helper.make_tensor_value_info("numbers", TensorProto.FLOAT, ["batch", len(self.mean)]),
        ]
        outputs = [helper.make_tensor_value_info("log_odds", TensorProto.FLOAT, ["batch", 1])]
        graph = helper.make_graph(nodes, "fraud", inputs, outputs, constants)
        return helper.make_model(graph, ir_version=9, opset_imports=[helper.make_opsetid("", 20)])
