"""Tests of the IDs and salts that a caller gives beside its rows."""

import io
import json
import unittest
from typing import Any

import numpy as np
import pandas as pd

from sliceproof._tensors import write_pages, write_requests

ROWS = {"x": np.array([[1.0], [2.0]], np.float32)}


class Order(unittest.TestCase):
    def test_what_has_no_order_of_rows_is_refused(self) -> None:
        unordered: list[Any] = [{"a", "b"}, frozenset("ab"), {0: "a", 1: "b"}, pd.DataFrame({"id": ["a", "b"], "other": [1, 2]})]
        for write in (write_requests, write_pages):
            for ids in unordered:
                with self.subTest(write=write.__name__, ids=ids), self.assertRaisesRegex(TypeError, "ids .* the rows' order"):
                    write(io.StringIO(), ROWS, 2, ids, None)
            with self.assertRaisesRegex(TypeError, "salts .* the rows' order"):
                write(io.StringIO(), ROWS, 2, None, {b"a" * 32, b"b" * 32})

    def test_what_has_one_is_taken(self) -> None:
        ordered: list[Any] = [("b", "a"), np.array(["b", "a"]), pd.Series(["b", "a"], index=[1, 0]), {"b": 1, "a": 2}.keys()]
        for ids in ordered:
            write_requests(file := io.StringIO(), ROWS, 2, ids, None)
            self.assertEqual([json.loads(line)["id"] for line in file.getvalue().splitlines()], ["b", "a"])
