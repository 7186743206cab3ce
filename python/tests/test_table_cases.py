"""Holds the package's reader to the cases that Go's runs too. other_frames.py has the libraries that are not installed here."""

import unittest

import numpy as np
import pandas as pd

import table_cases
from sliceproof._inputs import check_for_each, check_inputs, is_plain
from sliceproof._program import Refused
from test_frames import port, read
from test_labels import ArrowTable

LINES = {"name": "x", "datatype": "FP32", "shape": [1, -1], "lengths": [4]}
PAIRS = LINES | {"shape": [1, -1, 2], "columns": ["billed", "paid"]}


class ArrowStrings:
    type = "string"

    def to_pylist(self) -> list[str | None]:
        return ["a", None]


class TestTableCases(unittest.TestCase):
    def test_pandas(self) -> None:
        for case in table_cases.CASES:
            table_cases.check(self, case | {"lost": []}, "pandas", table_cases.of_pandas(case["type"], case["values"]).to_frame(case["name"]))

    def test_a_null_is_not_pythons_none(self) -> None:
        word = port("x", "BYTES", vocabulary=["a", "gap", "sliceproof:nan", "sliceproof:none"], missing=["gap"], nan=["gap"])
        self.assertEqual(read([word], ArrowTable(x=ArrowStrings())), {"x": ["a", "gap"]})
        self.assertEqual(read([word], {"x": [None, np.nan, pd.NA]}), {"x": ["sliceproof:none", "sliceproof:nan", "gap"]})

    def test_no_labelled_line_goes_by_position(self) -> None:
        lines = pd.DataFrame({"paid": [100.0, 0.0], "billed": [500.0, 300.0]})
        for claim in lines.to_records(index=False), list(lines.to_records(index=False)), list(lines.itertuples(index=False)), [row for _, row in lines.iterrows()]:
            cells = pd.DataFrame({"x": np.fromiter([claim, claim[:1]], object)})
            for inputs in {"x": [claim, claim[:1]]}, {"x": [claim]}, {"x": cells.x}, cells:
                with self.subTest(inputs), self.assertRaisesRegex((TypeError, ValueError), "label"):
                    check_inputs(inputs, [LINES | {"shape": [1, -1, 2]}])

    def test_a_bare_matrix_keeps_its_mask(self) -> None:
        matrix = np.ma.masked_equal([[1.0, 9999.0]], 9999)
        np.testing.assert_equal(read([port("x", width=2)], matrix), {"x": [1, np.nan]})
        np.testing.assert_equal(read([port("x0"), port("x1")], matrix), {"x0": [1], "x1": [np.nan]})
        np.testing.assert_equal(read([LINES], {"x": matrix}), {"x": [1, np.nan]})

    def test_no_duration_beside_numbers_is_one(self) -> None:
        with self.assertRaisesRegex(TypeError, "takes numbers"):
            read([port("x", width=2)], {"x": [np.array([3, 7], "timedelta64[ns]"), np.array([1.0, 2.0])]})

    def test_the_card_gives_types_and_shapes(self) -> None:
        for ports, given, shapes in (
            ([LINES], [[9, 20]], [(1, 2)]),
            ([LINES], np.array([[9, 20]]), [(1, 2)]),
            ([LINES], [[9, 20], [4]], [(1, 2), (1, 1)]),
            ([PAIRS | {"shape": [-1, 2]}], [np.ones((3, 2)), np.ones((1, 2))], [(3, 2), (1, 2)]),
            ([PAIRS], [[1, 2]], [(1, 2)]),  # which is refused, since it could be one line or two
            ([port("x")], [1, 2], [(1, 1), (1, 1)]),
            ([port("x") | {"shape": [2, 3]}], np.ones((1, 2, 3), int), [(2, 3)]),
            ([port("x") | {"shape": [2, 3]}], np.ones((1, 3, 2), int), [(1, 3, 2)]),  # which is refused
        ):
            with self.subTest(given):
                self.assertEqual([(row.shape, row.dtype) for row in check_inputs({"x": given}, ports)[0]["x"]], [(shape, np.float32) for shape in shapes])

    def test_claims_go_only_to_the_versions_that_read_them_alike(self) -> None:
        def sent_to(inputs: object, old: dict[str, object], new: dict[str, object], begun: bool = False) -> list[str]:
            return check_for_each(inputs, {"old": [old], "new": [new]}, False, begun)[2]

        zones, frame = {"x": pd.Categorical([7, 9])}, pd.DataFrame({"a": [1.0], "b": [2.0]})
        forward, backward = (port("x", width=2, columns=list(names)) for names in ("ab", "ba"))
        self.assertEqual(sent_to({"x": [[1, 2], [3]]}, LINES, LINES | {"lengths": [8]}), ["old", "new"])
        self.assertEqual(sent_to({"x": [[1, 2], [3, 4]]}, port("x", width=2), port("x", width=-1, lengths=[8])), ["old", "new"])
        self.assertEqual(sent_to({"x": [[1, 2]]}, forward, backward), ["old", "new"])
        self.assertEqual(sent_to({"x": [1]}, port("y"), port("x")), ["new"])
        self.assertEqual(sent_to(frame, forward, backward, begun=True), ["old"])
        with self.assertRaisesRegex(Refused, "pin one at a time"):
            sent_to(frame, forward, backward)
        with self.assertRaisesRegex(TypeError, "is categorical"):
            sent_to(zones, port("x", encoded=[True]), port("x"))
        plain = [{"x": [[1, 2.5], [3]]}, {"x": np.array(["a"])}, {"x": frame[["a"]]}]
        self.assertEqual([is_plain(inputs) for inputs in (*plain, zones, frame, {"x": frame}, {"x": ["a", np.nan]})], [True] * 3 + [False] * 4)


if __name__ == "__main__":
    unittest.main()
