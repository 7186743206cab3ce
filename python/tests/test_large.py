"""Models that don't fit in one file. The limit is lowered here, and large_models.py passes the real one."""

import tempfile
import unittest
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np
import onnx

import sliceproof
from cases import model, normal, random, reseed
from sliceproof._prepare import large
from sliceproof._prepare.graph import Unsupported
from sliceproof._prepare.writer import session
from test_scaled import HEADS, WORDS, encoder

FUNCTION = """<domain: "own", opset_import: ["": 21]> Twice(a) => (b) { b = Add(a, a) }"""


class TestLarge(unittest.TestCase):
    def setUp(self) -> None:
        reseed()
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.enterContext(mock.patch.multiple(large, _MOST_BYTES=0, _LEAST_APART=100))

    def check(self, original: onnx.ModelProto, samples: dict[str, Any], **options: Any) -> None:
        before = original.SerializeToString()
        large.save(original, source := self.folder / "source.onnx")
        self.assertEqual(original.SerializeToString(), before)
        self.assertLess(source.stat().st_size, len(before))
        sliceproof.prepare(source, samples, out := self.folder / "out.onnx", quiet=True, **options)
        self.assertEqual({path.name for path in self.folder.iterdir()}, {"source.onnx", "source.onnx.data", "out.onnx"})
        request = {name: np.asarray(rows[0])[None] for name, rows in samples.items()}
        (want,), (got,) = (session(path).run(None, request) for path in (source, out))
        np.testing.assert_allclose(got, want, atol=0.05)
        # The same file in two has the same results.
        large.save(onnx.load(out), apart := self.folder / "apart.onnx")
        np.testing.assert_array_equal(sliceproof.run(apart, request)["y"], got)

    def test_floats_with_a_local_function(self) -> None:
        original = model("(float[N, 8] x) => (float[N, 2] y) { a = MatMul(x, w) b = own.Twice(a) y = MatMul(b, v) }", w=normal(8, 32), v=normal(32, 2))
        original.functions.append(onnx.parser.parse_function(FUNCTION))
        original.opset_import.add(domain="own", version=1)
        self.check(original, {"x": normal(50, 8)})

    def test_floats_of_any_length(self) -> None:
        original = model("(float[N, L, 8] x) => (float[N, 32] y) { a = MatMul(x, w) y = ReduceSum<keepdims = 0>(a, one) }", w=normal(8, 32), one=[1])
        self.check(original, {"x": [normal(1 + i % 4, 8) for i in range(20)]}, max_length=4)

    def test_a_transformer(self) -> None:
        ids = [random.integers(WORDS, size=2 + i % 7) for i in range(40)]
        self.check(encoder(HEADS["a mean"]), {"ids": ids, "mask": [np.ones_like(row) for row in ids]}, bits="auto", max_length=8)

    def test_data_that_is_still_needed_moves_with_its_model(self) -> None:
        (self.folder / "draft").mkdir()
        large.save(model("(float[N, 8] x) => (float[N, 32] y) { y = MatMul(x, w) }", w=normal(8, 32)), draft := self.folder / "draft" / "m.onnx")
        large.move(draft, self.folder / "m.onnx")
        session(self.folder / "m.onnx")

    def test_another_models_data_is_refused(self) -> None:
        for name in "m.onnx", "other.onnx":
            large.save(model("(float[N, 8] x) => (float[N, 32] y) { y = MatMul(x, w) }", w=normal(8, 32)), self.folder / name)
        (self.folder / "other.onnx.data").replace(self.folder / "m.onnx.data")
        with self.assertRaisesRegex(sliceproof.Refused, "is another model's"):
            sliceproof.inspect(self.folder / "m.onnx")

    def test_a_renamed_model_keeps_its_data(self) -> None:
        def saved(path: Path) -> Path:
            large.save(model("(float[N, 8] x) => (float[N, 32] y) { y = MatMul(x, w) }", w=normal(8, 32)), path)
            return path

        (self.folder / "draft").mkdir()
        out, draft = saved(self.folder / "m.onnx"), self.folder / "draft" / "m.onnx"
        large.move(saved(draft), out)  # whose own data may be replaced
        before = onnx.load(original := out.rename(self.folder / "float.onnx"))
        with self.assertRaisesRegex(Unsupported, "another model's"):
            large.move(saved(draft), out)
        self.assertEqual(onnx.load(original), before)
        self.assertFalse(out.exists())
