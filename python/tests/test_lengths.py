"""Models whose requests vary in length, in floats."""

import tempfile
import unittest
from pathlib import Path
from typing import Any

import numpy as np
import onnx
import pandas as pd

import one_answer
import sliceproof
from cases import Array, f32, model, normal, random
from sliceproof._prepare.lines import classes

PORTS = "(int64[N, L] kind, float[N, L, 2] amounts, float[N, 1] age) => (float[N, 2] y)"
LINES = "e = Gather(table, kind) m = MatMul(amounts, w) s = Add(e, m) x = Relu(s)"


def lines_model(pooling: str, ports: str = PORTS) -> onnx.ModelProto:
    constants = {"table": normal(9, 3), "w": normal(2, 3), "v": normal(3, 2), "one": np.array([1]), "two": np.array([2]), "last": np.array(-1)}
    return model(f"{ports} {{ {LINES} {pooling} h = MatMul(p, v) y = Add(h, age) }}", **constants)


def claims(count: int) -> dict[str, Any]:
    lengths = random.integers(1, 8, count)
    return {"kind": [random.integers(0, 9, n) for n in lengths], "amounts": [normal(n, 2) for n in lengths], "age": normal(count, 1)}


class Lengths(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.out = self.folder / "prepared.onnx"

    def prepare(self, original: onnx.ModelProto, **options: Any) -> None:
        onnx.save(original, self.folder / "float.onnx")
        sliceproof.prepare(self.folder / "float.onnx", claims(20), self.out, **{"max_length": 7, "quiet": True} | options)

    def unpadded(self, given: dict[str, Any]) -> Array:
        session = one_answer.session(self.out)
        return np.concatenate([session.run(None, {name: rows[i][None] for name, rows in given.items()})[0] for i in range(len(given["age"]))])

    def test_every_way_of_giving_claims_has_the_files_own_answer(self) -> None:
        self.prepare(lines_model("p = ReduceMean<keepdims = 0>(x, one)"), columns={"amounts": ["billed", "paid"]})
        given = claims(6)
        want = self.unpadded(given)
        columns = {"paid": [a[:, 1].tolist() for a in given["amounts"]], "billed": [a[:, 0] for a in given["amounts"]]}
        frame = pd.DataFrame(columns | {"kind": given["kind"], "age": given["age"][:, 0]})
        for inputs in given, {name: [row.tolist() for row in rows] for name, rows in given.items()}, frame:
            np.testing.assert_array_equal(sliceproof.run(self.out, inputs)["y"], want)
        with self.assertRaisesRegex(sliceproof.Refused, "its length is 8, and the model takes 1 to 7"):
            sliceproof.run(self.out, {"kind": [[0] * 8], "amounts": normal(1, 8, 2), "age": f32([[1]])})
        with self.assertRaisesRegex(ValueError, "one or more positions for each claim, and row 1 has"):
            sliceproof.run(self.out, given | {"kind": [[1], [], [2], [3], [4], [5]]})

        proofs = sliceproof.prove(self.out, frame, self.folder / "receipts", slices=1)
        for row in 0, 5:
            one = {name: rows[row][None] for name, rows in given.items()}
            proved = sliceproof.verify(proofs.receipts[row], proofs.commitment, inputs=one, salt=proofs.salts[row])
            np.testing.assert_array_equal(proved.outputs["y"][0], want[row])

    def test_a_value_of_the_claim_may_be_repeated_for_each_line(self) -> None:
        spread = "shape = Shape(x) a = Unsqueeze(age, two) b = Expand(a, shape) c = Concat<axis = 2>(x, b) d = ReduceSum(c, two) t = Mul(x, d)"
        self.prepare(lines_model(f"{spread} p = ReduceMax<keepdims = 0>(t, one)"))
        np.testing.assert_array_equal(sliceproof.run(self.out, given := claims(5))["y"], self.unpadded(given))

    def test_the_first_line_and_a_weighted_sum_of_the_lines(self) -> None:
        weights = "r = ReduceSum(x, two) t = Transpose<perm = [0, 2, 1]>(r) a = Softmax(t) b = MatMul(a, x) c = Squeeze(b, one)"
        self.prepare(lines_model(f"{weights} zero = Constant<value_int = 0>() f = Gather<axis = 1>(x, zero) p = Add(c, f)"))
        np.testing.assert_array_equal(sliceproof.run(self.out, given := claims(5))["y"], self.unpadded(given))

    def test_the_classes_are_closer_where_padding_is_dear(self) -> None:
        self.assertEqual([classes(n) for n in (1, 5, 100, 512)], [[1], [4, 5], [4, 8, 16, 32, 64, 100], [16, 32, 64, 128, 192, 256, 384, 512]])

    def test_a_rule_for_lengths_that_no_sample_has_is_not_lost(self) -> None:
        band = "n = Shape<start = 1>(kind) c = Constant<value_ints = [12]>() b = Equal(n, c) u = Cast<to = 1>(b)"  # No rung of the ladder has 12 lines.
        with self.assertRaisesRegex(sliceproof.Refused, "does something else at the length 12"):
            self.prepare(lines_model(f"{band} t = ReduceMax<keepdims = 0>(x, one) p = Add(t, u)"), max_length=20)

    def test_what_could_not_keep_one_answer_is_refused(self) -> None:
        for reason, original, options in [
            ("treats some positions unlike others", lines_model("p = Gather<axis = 1>(x, last)"), {}),
            ("an output's length can't vary", lines_model("p = Identity(x)", PORTS.replace("[N, 2] y", "[N, L, 2] y")), {}),
            ("leave out bits=", lines_model("p = ReduceSum<keepdims = 0>(x, one)"), {"bits": 8}),
        ]:
            with self.subTest(reason), self.assertRaisesRegex(sliceproof.Refused, reason):
                self.prepare(original, **options)
        with self.assertRaisesRegex(ValueError, "must have one length, of at most 2"):
            self.prepare(lines_model("p = ReduceSum<keepdims = 0>(x, one)"), max_length=2)
        self.assertFalse(self.out.exists())
