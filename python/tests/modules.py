"""PyTorch modules as the model of prepare. make check-prepare runs this, since make test has no PyTorch."""

import tempfile
import unittest
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import torch

import sliceproof

LINES = {"amounts": [np.float32(np.arange(2 * n).reshape(n, 2) % 5) for n in (4, 2, 6, 3)]}


class Pooled(torch.nn.Module):
    def __init__(self, pool: Callable[[Any], Any]) -> None:
        super().__init__()
        torch.manual_seed(0)
        self.pool, self.layer = pool, torch.nn.Linear(2, 3)

    def forward(self, amounts: Any) -> Any:
        return self.pool(self.layer(amounts).tanh())


class Modules(unittest.TestCase):
    def setUp(self) -> None:
        self.out = Path(self.enterContext(tempfile.TemporaryDirectory()), "prepared.onnx")

    def test_the_file_has_the_modules_answer_at_the_greatest_length(self) -> None:
        module, claim = Pooled(lambda h: h.mean(1)), np.ones((1, 64, 2), np.float32)
        sliceproof.prepare(module, LINES, self.out, max_length=64, quiet=True)
        np.testing.assert_allclose(sliceproof.run(self.out, {"amounts": claim})["prediction"], module(torch.tensor(claim)).detach(), atol=1e-5)

    def test_a_branch_that_the_export_left_out_is_refused(self) -> None:
        for reason, pool in {
            r"at the lengths \[33, 45, 64\]": lambda h: h.sum(1) if h.shape[1] > 32 else h.mean(1),
            r"at the lengths \[1\]": lambda h: h[:, 0] * 2 if h.shape[1] == 1 else h.mean(1),
            r"at the lengths \[33\]": lambda h: h.sum(1) if 32 < h.shape[1] < 40 else h.mean(1),  # which lies between two rungs
            "fails at the length 64": lambda h: (h + torch.ones(40, 3)[: h.shape[1]]).mean(1),
        }.items():
            with self.subTest(reason), self.assertRaisesRegex(sliceproof.Refused, reason):
                sliceproof.prepare(Pooled(pool), LINES, self.out, max_length=64, quiet=True)


class Tabular(torch.nn.Module):
    def __init__(self, end: Callable[[Any], Any]) -> None:
        super().__init__()
        torch.manual_seed(0)
        self.end, self.zones = end, torch.nn.Embedding(9, 2)
        self.layers = torch.nn.Sequential(torch.nn.BatchNorm1d(5), torch.nn.Linear(5, 8), torch.nn.ReLU(), torch.nn.Dropout(), torch.nn.Linear(8, 2))

    def forward(self, numbers: Any, zone: Any) -> Any:
        return self.end(self.layers(torch.cat([numbers, self.zones(zone)], 1)))


class Frames(unittest.TestCase):
    def setUp(self) -> None:
        self.out, random = Path(self.enterContext(tempfile.TemporaryDirectory()), "prepared.onnx"), np.random.default_rng(0)
        self.frame = pd.DataFrame({"amount": random.normal(size=60), "age": random.integers(9, size=60), "urgent": random.random(60) < 0.5, "zone": random.integers(9, size=60)})
        self.numbers = torch.tensor(self.frame.iloc[:, :3].to_numpy(np.float32))

    def check(self, module: Any, samples: Any, requests: Any, name: str, expected: Any, **options: Any) -> None:
        report = sliceproof.prepare(module, samples, self.out, quiet=True, **options)
        self.assertIn("own forward on 60 samples", str(report))
        outputs = sliceproof.run(self.out, requests)
        self.assertEqual(list(outputs), [name])
        np.testing.assert_allclose(outputs[name], expected.detach(), atol=1e-5)

    def test_a_frame_or_a_matrix_is_the_only_argument(self) -> None:
        torch.manual_seed(0)
        layer, frame = torch.nn.Linear(3, 2), self.frame.drop(columns="zone")
        classifier, noted = torch.nn.Sequential(layer, torch.nn.Softmax(1)), frame.assign(id=range(60), note="a deer")
        self.check(classifier, noted, noted.iloc[:, ::-1], "probabilities", classifier(self.numbers), bound=["note"])
        self.check(layer, frame.astype(int), frame, "prediction", layer(self.numbers))
        self.check(layer, self.numbers, self.numbers.numpy(), "prediction", layer(self.numbers))
        self.check(layer, frame.to_numpy(float), frame.to_numpy(float), "prediction", layer(self.numbers))
        with self.assertRaisesRegex(sliceproof.Refused, r"call its float\(\) first"):
            sliceproof.prepare(layer.double(), frame, self.out)

    def test_each_argument_has_its_own_columns(self) -> None:
        for name, end in [
            ("probabilities", lambda y: y[:, 0].sigmoid().squeeze()),
            ("probabilities", lambda y: y.exp() / y.exp().sum(1, keepdim=True)),
            ("prediction", lambda y: y[:, 0]),
        ]:
            module = Tabular(end)
            expected = module.eval()(self.numbers, torch.tensor(self.frame.zone))
            self.check(module.train(), self.frame, self.frame.iloc[:, ::-1], name, expected, columns={"numbers": ["amount", "age", "urgent"]})
            self.assertTrue(module.training)
        with self.assertRaisesRegex(ValueError, "forward takes 'numbers'"):
            sliceproof.prepare(module, self.frame, self.out)

    def test_a_module_that_mixes_the_rows_of_a_batch_is_refused(self) -> None:
        with self.assertRaisesRegex(sliceproof.Refused, "differs from its forward .* on 60 of 60 samples"):
            sliceproof.prepare(Tabular(lambda y: y - y.mean(0) / 2), (self.numbers, self.frame.zone), self.out)

    def test_a_saved_module_is_loaded_only_if_it_is_trusted(self) -> None:
        layer, folder = torch.nn.Linear(3, 1), self.out.parent
        (folder / "data").mkdir()
        (folder / "MLmodel").write_text("flavors:\n  pytorch:\n    model_data: data\n")
        torch.save(layer, folder / "data" / "model.pth")
        with self.assertRaisesRegex(sliceproof.Refused, "trust_pickle=True"):
            sliceproof.prepare(folder, self.numbers, self.out)
        self.check(folder, self.numbers, self.numbers.numpy(), "prediction", layer(self.numbers), trust_pickle=True)
        torch.export.save(torch.export.export(layer, (self.numbers,), dynamic_shapes=({0: torch.export.Dim.DYNAMIC},)), folder / "layer.pt2")
        self.check(folder / "layer.pt2", self.numbers, self.numbers.numpy(), "prediction", layer(self.numbers), trust_pickle=True)
        torch.save(layer.state_dict(), folder / "weights.pt")
        with self.assertRaisesRegex(sliceproof.Refused, "weights and no module"):
            sliceproof.prepare(folder / "weights.pt", self.numbers, self.out, trust_pickle=True)


if __name__ == "__main__":
    unittest.main()
