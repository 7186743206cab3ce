"""Transformers in norm-scaled rows."""

import tempfile
import unittest
from pathlib import Path
from typing import Any

import numpy as np
import onnx
import onnxruntime

import sliceproof
from cases import Array, f32, model, normal, random, reseed

WORDS, WIDTH, LONGEST = 40, 32, 20
ZOO = Path(__file__).parent / "zoo"

BLOCK = """
    count = Shape<start = 1>(ids) places = Slice(place_table, zero, count) words = Gather(table, ids) e = Add(words, places) x = LayerNormalization(e, gain, bias)
    q0 = MatMul(x, wq) q1 = Add(q0, bias) q2 = Reshape(q1, heads) q = Transpose<perm = [0, 2, 1, 3]>(q2)
    k0 = MatMul(x, wk) k1 = Reshape(k0, heads) k = Transpose<perm = [0, 2, 3, 1]>(k1)
    v0 = MatMul(x, wv) v1 = Add(v0, bias) v2 = Reshape(v1, heads) v = Transpose<perm = [0, 2, 1, 3]>(v2)
    kept = Cast<to = 1>(mask) hidden = Sub(unit, kept) huge = Mul(hidden, low) hiding = Unsqueeze(huge, middle)
    s0 = MatMul(q, k) s1 = Mul(s0, quarter) s = Add(s1, hiding) weights = Softmax(s)
    a0 = MatMul(weights, v) a1 = Transpose<perm = [0, 2, 1, 3]>(a0) a2 = Reshape(a1, flat) a = MatMul(a2, wo) r = Add(a, x) n = LayerNormalization(r, gain, bias)
    f0 = MatMul(n, up) f1 = Gelu(f0) f = MatMul(f1, down) t = Add(f, n) h = LayerNormalization(t, gain, bias) each = Unsqueeze(kept, two)
"""
FIRST = "p = Gather<axis = 1>(h, first)"
LAST_END = "b = Equal(mask, one) i = NonZero(b) j = Transpose(i) g = GatherND(h, j) u = Reshape(g, rows) p = Gather<axis = 1>(u, last)"
HEADS = {
    "the first token": f"{FIRST} y = MatMul(p, out)",
    "the last token": "p = Gather<axis = 1>(h, last) y = MatMul(p, out)",
    "the last by its number": "i = Add(count, last) g = Gather<axis = 1>(h, i) p = Squeeze(g, one) y = MatMul(p, out)",
    "a sum over the number": "u = ReduceSum<keepdims = 0>(h, one) c = Cast<to = 1>(count) p = Div(u, c) y = MatMul(p, out)",
    "the last that the mask keeps": "c = ReduceSum<keepdims = 0>(mask, one) i = Add(c, last) g = Gather<axis = 1>(h, i) p = Squeeze(g, one) y = MatMul(p, out)",
    "the greatest word": "i = ArgMax<axis = 1, keepdims = 0>(ids) g = Gather<axis = 1>(h, i) p = Squeeze(g, one) y = MatMul(p, out)",
    "the last end token": f"{LAST_END} y = MatMul(p, out)",
    "a mean": "p = ReduceMean<keepdims = 0>(h, one) y = MatMul(p, out)",
    "a masked mean": "m = Mul(h, each) u = ReduceSum<keepdims = 0>(m, one) c = ReduceSum<keepdims = 0>(each, one) d = Max(c, tiny) p = Div(u, d) y = MatMul(p, out)",
    "a sum of length 1": "m = Mul(h, each) u = ReduceSum<keepdims = 0>(m, one) l = ReduceL2(u, one) p = Div(u, l) y = MatMul(p, out)",
    "a masked maximum": "b = Cast<to = 9>(each) m = Where(b, h, low) p = ReduceMax<keepdims = 0>(m, one) y = MatMul(p, out)",
    "pooling by attention": "g = MatMul(h, query) b = Unsqueeze(huge, two) j = Add(g, b) w = Softmax<axis = 1>(j) m = Mul(h, w) p = ReduceSum<keepdims = 0>(m, one) y = MatMul(p, out)",
    "two poolings": f"{FIRST} u = ReduceMean<keepdims = 0>(h, one) c = Concat<axis = 1>(p, u) w = Concat<axis = 0>(out, out) y = MatMul(c, w)",
    "three layers": f"{FIRST} b = MatMul(p, wq) c = Tanh(b) d = MatMul(c, wk) g = Relu(d) j = MatMul(g, wv) l = Relu(j) y = MatMul(l, out)",
    "a small last bias": "p = ReduceMean<keepdims = 0>(h, one) b = MatMul(p, up) c = Gelu(b) d = MatMul(c, down) g = Gelu(d) z = MatMul(g, out) y = Add(z, small)",
    "probabilities": f"{FIRST} z = MatMul(p, out) y = Softmax(z)",
    "a rate": f"{FIRST} z = MatMul(p, out) y = Exp(z)",
    "a sigmoid": f"{FIRST} z = MatMul(p, out) y = Sigmoid(z)",
}


def encoder(head: str, output: str = "float[N, 3] y", shape: str = "N, L", more: str = "", block: str = BLOCK) -> onnx.ModelProto:
    constants: dict[str, Any] = {name: normal(WIDTH, WIDTH) / f32(WIDTH**0.5) for name in ("wq", "wk", "wv", "wo")}
    constants |= {"table": normal(WORDS, WIDTH), "place_table": normal(LONGEST, WIDTH), "gain": 1 + normal(WIDTH) / 4, "bias": normal(WIDTH) / 4}
    constants |= {"up": normal(WIDTH, 64) / 6, "down": normal(64, WIDTH) / 8, "out": normal(WIDTH, 3) / 6, "query": normal(WIDTH, 1) / 6}
    constants |= {"zero": [0], "one": [1], "two": [2], "middle": [1, 2], "first": 0, "last": -1, "heads": [0, 0, 2, -1], "flat": [0, 0, -1]}
    constants |= {"rows": [1, -1, WIDTH], "unit": 1.0, "low": -1e9, "quarter": 0.25, "tiny": 1e-9, "small": f32([0.03, -0.02, 0.01])}
    constants |= {"slopes": f32([0.5, 0.02]).reshape(2, 1, 1)}
    return model(f"(int64[{shape}] ids, int64[{shape}] mask{more}) => ({output}) {{ {block} {head} }}", **constants)


def texts(count: int, length: int = 0) -> dict[str, Any]:
    """Some masks hide a token in the middle."""
    ids = [random.integers(0, WORDS, length or n) for n in random.integers(1, LONGEST + 1, count)]
    return {"ids": ids, "mask": [np.int64((np.arange(len(row)) != 2) | (len(row) % 3 > 0)) for row in ids]}


def each_alone(path: Path, given: dict[str, Any]) -> Array:
    options = onnxruntime.SessionOptions()
    options.log_severity_level, options.intra_op_num_threads = 3, 1
    session = onnxruntime.InferenceSession(path, options)
    return np.stack([session.run(None, dict(zip(given, (row[None] for row in rows), strict=True)))[0][0] for rows in zip(*given.values(), strict=True)])


class Scaled(unittest.TestCase):
    def setUp(self) -> None:
        reseed()
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.source, self.out = self.folder / "float.onnx", self.folder / "prepared.onnx"

    def prepare(self, original: onnx.ModelProto, samples: Any = None, **options: Any) -> Any:
        onnx.save(original, self.source)
        return sliceproof.prepare(self.source, samples or texts(30), self.out, **{"bits": "auto", "max_length": LONGEST, "quiet": True} | options)

    def check(self, given: dict[str, Any]) -> None:
        """The file is near the original, and ONNX Runtime's run of it is the proved result in every bit."""
        proved, original = sliceproof.run(self.out, given), each_alone(self.source, given)
        ours = next(iter(proved.values())).reshape(original.shape)
        self.assertFalse(proved.marked)
        np.testing.assert_array_equal(ours, each_alone(self.out, given))
        self.assertLess(np.std(ours - original), 0.005 * np.std(original - original.mean(0)))

    def test_heads_of_the_users_own_at_every_length(self) -> None:
        for name, head in HEADS.items():
            with self.subTest(name):
                self.prepare(encoder(head))
                self.check(texts(20))

    def test_scores_with_a_cap_or_a_slope_for_each_head(self) -> None:
        for name, scores in {
            "a cap": "s2 = Mul(s0, quarter) s3 = Mul(s2, quarter) s4 = Tanh(s3) s1 = Div(s4, quarter)",
            "slopes": "at = CumSum(kept, one) s2 = Unsqueeze(at, middle) s3 = Mul(s2, slopes) s4 = Mul(s0, quarter) s1 = Add(s3, s4)",
        }.items():
            with self.subTest(name):
                self.prepare(encoder(HEADS["the last token"], block=BLOCK.replace("s1 = Mul(s0, quarter)", scores)))
                self.check(texts(20))

    def test_a_picked_token_pays_for_no_other_in_the_last_layer(self) -> None:
        first, mean = (self.prepare(encoder(HEADS[name])).row_cost for name in ("the first token", "a mean"))
        self.assertLess(first, 0.7 * mean)

    def test_a_few_great_rows_cost_the_others_no_bits(self) -> None:
        for name, axis in ("up", 1), ("down", 1), ("down", 0):
            with self.subTest(name, axis=axis):
                original = encoder(HEADS["a mean"])
                (t,) = (t for t in original.graph.initializer if t.name == name)
                weights = onnx.numpy_helper.to_array(t).copy()
                np.moveaxis(weights, axis, 0)[5] *= 50
                t.CopyFrom(onnx.numpy_helper.from_array(weights, name))
                self.prepare(original)
                self.check(texts(20))

    def test_a_stream_keeps_its_small_values_beside_a_massive_one(self) -> None:
        """The stream is never normalized itself. One of its values is 3,000 times the others, from the second layer to the last."""
        layers = [
            f"n{i} = LayerNormalization(s{i}, gain, bias) b{i} = MatMul(n{i}, up) c{i} = Gelu(b{i}) d{i} = MatMul(c{i}, down) "
            f"s{i + 1} = Sum(s{i}, d{i}{added})"
            for i, added in enumerate(["", ", massive", "", *[", slight"] * 4, "", "", ", undone"], 10)
        ]
        head = f"s10 = Identity(h) {' '.join(layers)} z = LayerNormalization(s20, gain, bias) p = ReduceMean<keepdims = 0>(z, one) y = MatMul(p, out)"
        original = encoder(head)
        massive = f32(3000 * (np.arange(WIDTH) == 5))
        for name, values in {"massive": massive, "undone": -massive, "slight": normal(WIDTH) / 50}.items():
            original.graph.initializer.append(onnx.numpy_helper.from_array(values, name))
        self.prepare(original)
        self.check(texts(20))

    def test_a_receipt_has_the_files_own_answer(self) -> None:
        self.prepare(encoder(HEADS["the last token"]))
        given = {"ids": [np.array([3, 1, 4]), np.arange(LONGEST)], "mask": [np.ones(3, int), np.ones(LONGEST, int)]}
        proofs = sliceproof.prove(self.out, given, self.folder / "receipts", slices=2)
        for receipt, want in zip(proofs.receipts, each_alone(self.out, given), strict=True):
            np.testing.assert_array_equal(sliceproof.verify(receipt, proofs.commitment).outputs["y"][0], want)

    def test_exported_models_of_one_length(self) -> None:
        for name in "bert-dynamo", "roberta-script14", "gpt2_classifier-script17", "llama-dynamo":
            with self.subTest(name):
                samples = dict(np.load(ZOO / f"{name}.npz"))
                report = self.prepare(onnx.load(ZOO / f"{name}.onnx"), samples, max_length=None)
                self.assertIn("scaled by its norm", str(report))
                self.check({name: rows[:20] for name, rows in samples.items()})

    def test_a_label_and_the_values_of_each_token(self) -> None:
        self.prepare(encoder(f"{FIRST} z = MatMul(p, out) y = ArgMax<axis = 1, keepdims = 0>(z)", "int64[N] y"))
        given = texts(40)
        np.testing.assert_array_equal(sliceproof.run(self.out, given)["y"].ravel(), each_alone(self.source, given))
        tagger = encoder("y = MatMul(h, out)", "float[N, L, 3] y")
        self.prepare(tagger, {name: np.stack(rows) for name, rows in texts(30, 7).items()}, max_length=None)
        self.check({name: np.stack(rows) for name, rows in texts(10, 7).items()})
        with self.assertRaisesRegex(sliceproof.Refused, "an output has values for each token"):
            self.prepare(tagger)

    def test_features_beside_the_text(self) -> None:
        head = f"{FIRST} g = Gather(table, kind) u = Squeeze(g, one) c = Concat<axis = 1>(p, u, amounts) z = MatMul(c, wide) j = Relu(z) y = MatMul(j, out)"
        original = encoder(head, more=", float[N, 2] amounts, int64[N, 1] kind")
        original.graph.initializer.append(onnx.numpy_helper.from_array(normal(2 * WIDTH + 2, WIDTH) * f32([[0.1]] * 2 * WIDTH + [[1e-4], [10]]), "wide"))

        def claims(count: int) -> dict[str, Any]:
            return texts(count) | {"amounts": normal(count, 2) * f32([1e4, 0.1]), "kind": random.integers(0, WORDS, (count, 1))}

        self.prepare(original, claims(60))
        self.check(claims(30))
        with self.assertWarns(UserWarning):
            self.assertEqual(list(sliceproof.run(self.out, claims(2) | {"amounts": f32([[5, 0], [1e9, 0]])}).marked), [1])

    def test_attention_straight_after_the_embeddings(self) -> None:
        original = encoder(HEADS["a mean"])
        (first,) = (node for node in original.graph.node if node.output == ["x"])
        first.CopyFrom(onnx.helper.make_node("Identity", ["e"], ["x"]))
        self.prepare(original)
        self.check(texts(30))

    def test_an_embedding_of_zeros_is_not_marked(self) -> None:
        original = encoder(HEADS["a mean"])
        (first,) = (node for node in original.graph.node if node.output == ["x"])
        first.input[0] = "words"
        (table,) = (t for t in original.graph.initializer if t.name == "table")
        table.CopyFrom(onnx.numpy_helper.from_array(normal(WORDS, WIDTH) * f32(np.arange(WORDS) > 3)[:, None], "table"))
        self.prepare(original)
        self.check(texts(30))

    def test_padded_samples_are_cut_to_their_masks(self) -> None:
        given = texts(30)
        self.prepare(encoder(HEADS["a masked mean"]), {name: np.stack([np.pad(row, (0, LONGEST - len(row))) for row in rows]) for name, rows in given.items()})
        self.check(given)

    def test_a_mask_that_hides_everything_marks_only_its_own_request(self) -> None:
        self.prepare(encoder(HEADS["the first token"]))
        with self.assertWarns(UserWarning):
            scores = sliceproof.run(self.out, {"ids": [[1, 2], [1, 2, 3], [5]], "mask": [[0, 1], [0, 0, 0], [1]]})
        self.assertEqual(list(scores.marked), [1])

    def test_the_last_end_token_in_floats(self) -> None:
        samples = {"ids": random.integers(0, WORDS, (30, 6)), "mask": np.int64(np.arange(6) < random.integers(1, 7, (30, 1)))}
        self.prepare(encoder(HEADS["the last end token"], shape="1, 6"), samples, bits=None, max_length=None)
        self.check(samples)

    def test_what_depends_on_the_traced_length_is_refused(self) -> None:
        for head, reason in {
            "u = ReduceSum<keepdims = 0>(h, one) c = Cast<to = 1>(count) d = Sqrt(c) p = Div(u, d) y = MatMul(p, out)": "does something else at the length 19",
            "c = Cast<to = 1>(mask) u = ReduceMean(c, one) g = Gather<axis = 1>(h, first) p = Mul(g, u) y = MatMul(p, out)": "computes with the number of tokens",
            "z = Slice(h, one, count, one) p = ReduceMean<keepdims = 0>(z, one) y = MatMul(p, out)": "takes some of the tokens",
        }.items():
            with self.subTest(reason), self.assertRaisesRegex(sliceproof.Refused, reason):
                self.prepare(encoder(head))
        self.assertFalse(self.out.exists())

    def test_a_rule_for_lengths_that_no_sample_has_is_not_lost(self) -> None:
        """No rung of the ladder has 12 tokens."""
        band = "c = Constant<value_ints = [12]>() b = Equal(count, c) j = Cast<to = 7>(b) u = Cast<to = 1>(b)"
        branch = "If<then_branch = yes () => (float[N, 3] m) { m = Neg(z) }, else_branch = no () => (float[N, 3] o) { o = Identity(z) }>(b)"
        for name, rule in {
            "a term": f"{FIRST} z = MatMul(p, out) y = Add(z, u)",
            "a branch": f"{FIRST} z = MatMul(p, out) y = {branch}",
            "another token": "g = Gather<axis = 1>(h, j) p = Squeeze(g, one) y = MatMul(p, out)",
            "fewer tokens": "i = Sub(count, j) g = Slice(h, zero, i, one) p = ReduceMax<keepdims = 0>(g, one) y = MatMul(p, out)",
            "a count of fewer": f"{FIRST} i = Sub(count, j) g = Slice(ids, zero, i, one) l = Size(g) d = Cast<to = 1>(l) z = MatMul(p, out) y = Add(z, d)",
        }.items():
            with self.subTest(name), self.assertRaisesRegex(sliceproof.Refused, "does something else at the length 12 than at 20"):
                self.prepare(encoder(f"{band} {rule}"), texts(30, 6))

    def test_what_has_no_rule_is_calibrated_instead(self) -> None:
        head = "z = Slice(h, one, count, one) p = ReduceMean<keepdims = 0>(z, one) y = MatMul(p, out)"
        samples = {"ids": random.integers(0, WORDS, (200, 4)), "mask": np.ones((200, 4), int)}
        self.assertIn("takes some of the tokens", " ".join(self.prepare(encoder(head), samples, max_length=None, tolerance=0.05).notes))


if __name__ == "__main__":
    unittest.main()
