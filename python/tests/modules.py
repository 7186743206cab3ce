"""PyTorch modules whose requests vary in length. make check-prepare runs this, since make test has no PyTorch."""

import tempfile
import unittest
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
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
        np.testing.assert_allclose(sliceproof.run(self.out, {"amounts": claim})["output"], module(torch.tensor(claim)).detach(), atol=1e-5)

    def test_a_branch_that_the_export_left_out_is_refused(self) -> None:
        for reason, pool in {
            r"at the lengths \[33, 45, 64\]": lambda h: h.sum(1) if h.shape[1] > 32 else h.mean(1),
            r"at the lengths \[1\]": lambda h: h[:, 0] * 2 if h.shape[1] == 1 else h.mean(1),
            r"at the lengths \[33\]": lambda h: h.sum(1) if 32 < h.shape[1] < 40 else h.mean(1),  # which lies between two rungs
            "fails at the length 64": lambda h: (h + torch.ones(40, 3)[: h.shape[1]]).mean(1),
        }.items():
            with self.subTest(reason), self.assertRaisesRegex(sliceproof.Refused, reason):
                sliceproof.prepare(Pooled(pool), LINES, self.out, max_length=64, quiet=True)


if __name__ == "__main__":
    unittest.main()
