"""Tests of sliceproof.prepare. They need the program sliceproof, on the PATH or in SLICEPROOF_BIN."""

import logging
import os
import tempfile
import unittest
import warnings
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import onnx
import onnxruntime
import pandas
from onnx import parser
from onnxruntime.quantization import CalibrationDataReader, QuantFormat, quantize_dynamic, quantize_static

import sliceproof

ZOO = Path(os.environ.get("FLOAT_MODELS", Path(__file__).parent / "zoo"))
random = np.random.default_rng(0)


def normal(*shape):
    return random.normal(size=shape).astype(np.float32)


class Samples(CalibrationDataReader):
    def __init__(self, samples):
        self.feeds = iter([dict(samples)])

    def get_next(self):
        return next(self.feeds, None)


class PrepareTest(unittest.TestCase):
    def setUp(self):
        random.bit_generator.state = np.random.default_rng(0).bit_generator.state  # no test depends on those before it
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.out = self.folder / "prepared.onnx"

    def model(self, text, opset=21, **constants):
        model = parser.parse_model(f'<ir_version: 10, opset_import: ["": {opset}, "com.microsoft": 1]> test {text}')
        model.graph.initializer.extend(
            onnx.numpy_helper.from_array(np.asarray(c), name) for name, c in constants.items()
        )
        onnx.save(model, self.folder / "float.onnx")
        return self.folder / "float.onnx"

    def accurate(self, model, samples, limit=0.01, out=None, **options):
        report = sliceproof.prepare(model, samples, out or self.out, quiet=True, **options)
        self.assertEqual(report.misses, [], model)
        for accuracy in report.outputs.values():
            self.assertLess(accuracy.error_over_spread or 0, limit, model)
        return report

    def agrees(self, model, inputs, **tolerance):
        """Holds the proved outputs to the float model's. A warning that a value saturated fails too."""
        with warnings.catch_warnings(action="error"):
            (proved,) = sliceproof.run(self.out, inputs).values()
        np.testing.assert_allclose(proved.ravel(), self.run_all(model, inputs).ravel(), **tolerance)

    def test_a_data_frame_is_the_samples_of_the_only_input(self):
        model = self.model("(float[N, 4] x) => (float[N, 2] y) { y = MatMul(x, w) }", w=normal(4, 2))
        self.accurate(model, pandas.DataFrame(normal(400, 4), columns=list("abcd")))

    def test_exported_models_are_accurate(self):
        def check(path):
            limit = 0.04 if path.stem == "minilm" else 0.02
            self.accurate(path, np.load(path.with_suffix(".npz")), limit, self.folder / path.name)

        paths = sorted(ZOO.glob("*.onnx"))
        self.assertGreater(len(paths), 30)
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(check, paths))

    def test_dynamic_quantization_is_undone(self):
        logging.disable(logging.WARNING)
        for name in ("roberta-script14", "lstm-script14", "cnn-keras", "perceptron-sklearn"):
            quantize_dynamic(ZOO / f"{name}.onnx", self.folder / "dynamic.onnx", per_channel=True)
            samples = np.load(ZOO / f"{name}.npz")
            self.assertIn("quantized already", str(self.accurate(self.folder / "dynamic.onnx", samples, 0.02)))
            # The report's reference is our own reading of the file, so hold that against the float model too.
            original, prepared = (self.run_all(path, samples) for path in (ZOO / f"{name}.onnx", self.out))
            self.assertLess(np.linalg.norm(original - prepared), 0.05 * np.linalg.norm(original), name)

    def test_a_file_of_integer_operators_is_read(self):
        logging.disable(logging.WARNING)
        static = self.folder / "static.onnx"
        for name in ("cnn-dynamo", "cnn-keras", "dlrm-script17", "ft_transformer-dynamo"):
            samples = np.load(ZOO / f"{name}.npz")
            quantize_static(onnx.load(ZOO / f"{name}.onnx"), static, Samples(samples), QuantFormat.QOperator, per_channel=True)
            self.accurate(static, samples, 0.02)
            original, prepared = (self.run_all(path, samples) for path in (ZOO / f"{name}.onnx", self.out))
            self.assertLess(np.linalg.norm(original - prepared), 0.05 * np.linalg.norm(original), name)

    def test_a_file_that_a_mask_has_ruined_is_refused(self):
        logging.disable(logging.WARNING)
        static, samples = self.folder / "static.onnx", np.load(ZOO / "roberta-script14.npz")
        for form in QuantFormat:
            with np.errstate(all="ignore"):
                quantize_static(onnx.load(ZOO / "roberta-script14.onnx"), static, Samples(samples), form)
            with self.assertRaisesRegex(sliceproof.Refused, "mask ruined the calibration: prepare the float model"):
                sliceproof.prepare(static, samples, self.out)

    def run_all(self, path, samples):
        """Returns the last output, for all the samples as one batch."""
        y = onnxruntime.InferenceSession(path).run(None, dict(samples))[-1]
        return np.array([list(row.values()) for row in y]) if isinstance(y, list) else y

    def test_the_file_keeps_its_ports_and_gains_a_salt(self):
        salts = set()
        for _ in range(2):
            self.accurate(ZOO / "ordinal-sklearn.onnx", np.load(ZOO / "ordinal-sklearn.npz"))
            before, after = onnx.load(ZOO / "ordinal-sklearn.onnx"), onnx.load(self.out)
            onnx.checker.check_model(after, full_check=True)
            ports = [
                [(v.name, v.type.tensor_type.elem_type) for v in (*m.graph.input, *m.graph.output)]
                for m in (before, after)
            ]
            self.assertEqual(*ports)
            salts |= {entry.value for entry in after.metadata_props if entry.key == "sliceproof.salt"}
        self.assertEqual([len(salt) for salt in salts], [64, 64])

    def test_the_auc_is_reported(self):
        x, w = normal(4000, 5), normal(5, 1)
        model = self.model("(float[N, 5] x) => (float[N, 1] y) { z = MatMul(x, w) y = Sigmoid(z) }", w=w)
        labels = (x @ w > 0).ravel()
        self.assertAlmostEqual(self.accurate(model, {"x": x}, labels=labels).outputs["y"].auc, 1, 3)
        self.assertAlmostEqual(self.accurate(model, {"x": x}, labels=~labels).outputs["y"].float_auc, 0)

    def test_an_output_that_says_nothing_is_reported(self):
        # Its error is tiny beside its size, and all of its spread.
        model = self.model(
            "(float[N, 5] x) => (float[N, 1] y) { z = MatMul(x, w) y = Add(z, b) }", w=normal(5, 1), b=np.float32(1e5)
        )
        with self.assertWarnsRegex(UserWarning, "of its spread"):
            report = sliceproof.prepare(model, {"x": normal(200, 5)}, self.out, quiet=True)
        self.assertLess(report.outputs["y"].error, 0.001)
        self.assertIn("NOT ACCURATE", str(report))

    def test_the_report_is_of_samples_that_were_not_calibrated_on(self):
        model = self.model("(float[N, 2] x) => (float[N, 1] y) { y = MatMul(x, w) }", w=np.ones((2, 1), np.float32))
        saturated = 0
        for outlier in range(8):
            x = normal(8, 2)
            x[outlier] = 1000
            with warnings.catch_warnings(action="ignore"):
                report = sliceproof.prepare(model, {"x": x}, self.out, quiet=True)
            saturated += "saturated" in str(report) and bool(report.misses)
        self.assertEqual(saturated, report.held_out)

    def test_weights_stay_out_of_the_card(self):
        w = normal(5)
        model = self.model("(float[N, 5] x) => (float[N, 1] y) { z = Mul(x, w) y = ReduceSum(z, axes) }", w=w, axes=[1])
        self.accurate(model, {"x": normal(200, 5)})
        graph = onnx.load(self.out).graph
        self.assertFalse(
            [t for t in graph.initializer if t.data_type == onnx.TensorProto.FLOAT and np.prod(t.dims) > 1]
        )

    def test_every_blocking_node_is_named(self):
        text = "(float[N, 4] x) => (float[N, 4] y) { a = %s(x) b = Relu(a) y = Hardmax(b) }"
        for first in ("com.microsoft.Nothing", "Asinh"):  # of which ONNX Runtime can't run the former either
            with self.assertRaisesRegex(sliceproof.Refused, r"'a' \(\w+\).*; node 'y' \(Hardmax\).*extract_model") as refusal:
                sliceproof.prepare(self.model(text % first), {"x": normal(8, 4)}, self.out)
            self.assertNotIn("Relu", str(refusal.exception))
            self.assertFalse(self.out.exists())
        onnx.utils.extract_model(self.folder / "float.onnx", self.folder / "cut.onnx", ["a"], ["b"])
        self.accurate(self.folder / "cut.onnx", {"a": np.arcsinh(normal(200, 4))})

    def test_products_are_split_where_16_bits_miss(self):
        # Large weights that cancel leave a small result, which their rounding would drown.
        w, basis = normal(4, 4), np.linalg.qr(normal(2000, 8))[0].astype(np.float32)
        noise = normal(2000, 4)
        w = basis[:, :4] @ w / 3 + 3 * (noise - basis @ (basis.T @ noise))
        model = self.model("(float[N, 2000] x) => (float[N, 4] y) { y = MatMul(x, w) }", w=w)
        samples = {"x": normal(200, 8) @ basis.T}
        with self.assertWarnsRegex(UserWarning, "not accurate"):
            plain = sliceproof.prepare(model, samples, self.out, bits=16, quiet=True).outputs["y"].error
        self.assertIn("split in two", str(self.accurate(model, samples, plain / 3)))

    def test_weights_that_are_all_zero(self):
        text = "(float[N, 3] x) => (float[N, 3] y) { a = Tanh(x) b = MatMul(a, w) y = Add(b, x) }"
        self.accurate(self.model(text, w=np.zeros((3, 3), np.float32)), {"x": normal(200, 3)})

    def test_operators_on_images(self):
        for nodes in [
            "y = LRN<size = 3, alpha = 0.5>(x)",
            "y = ConvTranspose<group = 2, strides = [2, 2], pads = [1, 0, 0, 1]>(x, w)",
            'y = ConvTranspose<auto_pad = "SAME_UPPER", strides = [2, 4]>(x, w)',
            'y = ConvTranspose<auto_pad = "SAME_LOWER", strides = [2, 1]>(x, w)',
            "y = ConvTranspose<output_shape = [96, 98], strides = [2, 2]>(x, w)",
            "a = Tanh(x) y = Resize(a, , scales)",  # whose output is irregular along two axes
        ]:
            model = self.model(
                "(float[N, 4, 48, 48] x) => (float[N, C, H, W] y) { %s }" % nodes,
                w=normal(4, 2, 3, 3),
                scales=np.float32([1, 1, 1.5, 1.5]),
            )
            self.accurate(model, {"x": normal(8, 4, 48, 48)})

    def test_operators_that_onnx_has_dropped(self):
        text = """(float[N, 2, 6, 6] x) => (float[N, 2, 3, 4] y) {
            a = ImageScaler<scale = 2.0, bias = [1.0, -1.0]>(x) b = Crop<border = [2, 1, 0, 2]>(a) y = Affine<alpha = 3.0, beta = 1.0>(b) }"""
        self.accurate(self.model(text, 8), {"x": normal(50, 2, 6, 6)})

    def test_scattering_by_indices_of_the_request(self):
        text = """(float[N, 6] x, int64[N, 2] places, float[N, 2] updates) => (float[N, 6] y) {
            y = ScatterElements<axis = 1, reduction = "%s">(x, places, updates) }"""
        for reduction in ("none", "add", "max"):
            samples = {"x": normal(200, 6), "places": random.integers(0, 6, (200, 2)), "updates": normal(200, 2)}
            self.accurate(self.model(text % reduction), samples)

    def test_a_fixed_batch_is_taken_apart_unless_its_rows_mix(self):
        text = """(float[3, 4] x) => (float[2, 3] y) {
            a = Reshape(x, pairs) b = Concat<axis = 1>(a, ones) c = MatMul(b, w) d = Reshape(c, rows) e = %s(d) y = Transpose(e) }"""
        constants = {"pairs": [6, 2], "ones": np.ones((6, 1), np.float32), "w": normal(3, 1), "rows": [3, 2]}
        self.accurate(self.model(text % "Tanh", **constants), {"x": normal(200, 4)})
        mixing = self.model(text % "Softmax<axis = 0>", **constants)
        with self.assertRaisesRegex(sliceproof.Refused, "give samples one more dimension"):
            sliceproof.prepare(mixing, {"x": normal(200, 4)}, self.out)
        self.accurate(mixing, {"x": normal(200, 3, 4)})

    def test_the_batch_need_not_come_first(self):
        text = "(float[5, N, 3] x) => (float[5, 1, N, 4] y, float[1, N, 4] h) { y, h = GRU<hidden_size = 4>(x, w, r) }"
        model, x = self.model(text, w=normal(1, 12, 3), r=normal(1, 12, 4) / 2), normal(100, 5, 3)
        self.accurate(model, {"x": x})
        original, prepared = (self.run_all(path, {"x": x.swapaxes(0, 1)}) for path in (model, self.out))
        np.testing.assert_allclose(prepared, original, atol=0.05)

    def test_each_kind_of_mask(self):
        samples = {"x": normal(200, 4, 4), "mask": random.integers(0, 2, (200, 1, 4))}  # some hide a whole row
        for masked in [
            "kept = Cast<to = 9>(mask) z = Where(kept, x, huge)",
            "hidden = Equal(mask, zero) z = Where(hidden, huge, x)",
            "m = Cast<to = 1>(mask) h = Sub(one, m) a = Mul(h, huge) b = Add(a, causal) c = Max(b, huge) z = Add(x, c)",
        ]:
            text = (
                "(float[N, 4, 4] x, int64[N, 1, 4] mask) => (float[N, 4, 4] y) { %s p = Softmax(z) y = MatMul(p, x) }"
            )
            huge = np.finfo(np.float32).min
            constants = {"huge": huge, "zero": 0, "one": np.float32(1), "causal": np.triu(np.full((4, 4), huge), 1)}
            self.accurate(self.model(text % masked, **constants), samples)

    def test_a_low_bias_is_no_mask(self):
        model = self.model(
            "(float[N, 2] x) => (float[N, 2] y) { a = MatMul(x, w) z = Add(a, b) y = Softmax(z) }",
            w=np.float32([[3.1, 0], [0, 1]]),
            b=np.float32([-6169, 0]),
        )
        self.accurate(model, {"x": normal(200, 2) + np.float32([1990, 0])})

    def test_a_function_is_given_room_beyond_its_domain(self):
        text = "(float[N, 3] x) => (float[N, 3] y) { a = MatMul(x, w) b = Sqrt(a) y = MatMul(b, w) }"
        self.accurate(self.model(text, w=np.abs(normal(3, 3))), {"x": np.abs(normal(200, 3))})

    def test_fused_attention(self):
        samples = {"ids": random.integers(0, 50, (100, 6)), "mask": np.arange(6) < random.integers(2, 7, (100, 1))}
        shapes = {"words": (50, 8), "places": (6, 8), "gain": (8,), "bias": (8,), "w": (8, 24), "b": (24,)}
        for attention in [
            "a = com.microsoft.Attention<num_heads = 2>(e, w, b, lengths)",
            "a = com.microsoft.Attention<num_heads = 2, unidirectional = 1>(e, w, b, mask)",
            "a = com.microsoft.MultiHeadAttention<num_heads = 2>(e, e, e, b, mask)",
            "a = Attention<q_num_heads = 2, kv_num_heads = 2, is_causal = 1, softcap = 2.0>(e, e, e)",
        ]:
            text = """(int32[N, 6] ids, int32[N, 6] mask) => (float[N, 6, 8] y) {
                e, lengths = com.microsoft.EmbedLayerNormalization(ids, , words, places, , gain, bias, mask)
                %s y = com.microsoft.SkipLayerNormalization(a, e, gain, bias) }"""
            self.accurate(
                self.model(text % attention, 23, **{name: normal(*s) / 2 for name, s in shapes.items()}), samples
            )

    def test_a_stack_of_weights_and_the_best_few(self):
        text = "(float[N, 3, 1, 4] x) => (float[N, 3, 1, 2] y, int64[N, 3, 1, 2] places) { z = MatMul(x, w) y, places = TopK(z, k) }"
        self.accurate(self.model(text, w=normal(3, 4, 9), k=[2]), {"x": normal(200, 3, 1, 4)})

    def test_a_missing_value_passes_no_comparison(self):
        text = "(float[N, 2] x) => (float[N, 1] y) { b = %s f = Cast<to = 1>(b) y = MatMul(f, w) }"
        for comparison in ("GreaterOrEqual(x, t)", "LessOrEqual(x, t)", "LessOrEqual(t, x)", "Greater(x, t)"):
            for samples in (normal(200, 2), random.integers(0, 2, (200, 2))):
                model = self.model(text % comparison, t=np.float32([1, 0]), w=np.float32([[5], [1]]))
                self.accurate(model, {"x": samples})
                self.agrees(model, {"x": np.float32([[np.nan, 1], [1, np.nan], [1, 0], [0, 1]])}, atol=0.01)

    def test_a_quotient_falls_into_the_same_bin(self):
        # In float32, 41 times the reciprocal of 41 is less than 1.
        text = "(float[N, 1] x) => (float[N, 1] y) { q = Div(x, k) r = Reshape(q, shape) y = Floor(r) }"
        model = self.model(text, k=np.float32(41), shape=[-1, 1])
        self.accurate(model, {"x": random.uniform(0, 1000, (200, 1))})
        self.agrees(model, {"x": np.arange(0, 1000, 41, np.float32)[:, None]}, atol=0.01)

    def test_integers_are_divided_exactly(self):
        near = np.arange(-1001, 1002)
        x = np.concatenate([near, near + 16_000_000, near - 16_000_000, near + 9_000_000])[:, None]
        for k in (1000, 41, -7):
            for nodes in ("r = Mod(x, k)", "r = Mod<fmod = 1>(x, k)", "q = Div(x, k) r = Mod(q, k)"):
                model = self.model("(int64[N, 1] x) => (float[N, 1] y) { %s y = Cast<to = 1>(r) }" % nodes, k=k)
                self.accurate(model, {"x": random.integers(-16_000_000, 16_000_000, (200, 1))}, bits=16)
                self.agrees(model, {"x": x}, atol=0.01)

    def test_codes_may_have_their_type_in_an_attribute(self):
        text = """(float[N, 2] x) => (float[N, 1] y) {
            h = Tanh(x) q = QuantizeLinear<output_dtype = 3>(h, s) d = DequantizeLinear(q, s) y = MatMul(d, w) }"""
        model = self.model(text, s=np.float32(0.008), w=np.float32([[1.5], [0.7]]))
        self.accurate(model, {"x": normal(200, 2)})
        self.agrees(model, {"x": normal(20, 2) / 2}, atol=0.03)

    def test_a_quantized_file_is_held_against_its_own_outputs(self):
        # This one rounds on purpose, and prepare takes its activations for floats.
        text = "(float[N, 2] x) => (float[N, 2] y) { h = Tanh(x) q = QuantizeLinear(h, s, z) y = DequantizeLinear(q, s, z) }"
        model = self.model(text, s=np.float32(1), z=np.int8(0))
        with self.assertWarnsRegex(UserWarning, "y, against the original file: its error"):
            report = sliceproof.prepare(model, {"x": normal(200, 2)}, self.out, quiet=True)
        self.assertGreater(report.original["y"].error, 0.2)

    def test_a_sequence_is_refused_where_a_tensor_is_needed(self):
        for node in (
            "s = SequenceMap<body = each (float[N, 4] a) => (float[N, 4] b) { b = Relu(a) }>(both)",
            "s = SequenceErase(both)",
            "o = Optional(both) s = OptionalGetElement(o)",
        ):
            text = "(float[N, 4] x) => (float[N, 4] y) { both = SequenceConstruct(x, x) %s y = SequenceAt(s, first) }"
            with self.assertRaisesRegex(sliceproof.Refused, r"node '[so]' \(\w+\): prepare doesn't know"):
                sliceproof.prepare(self.model(text % node, first=0), {"x": normal(8, 4)}, self.out)

    def test_wrong_samples(self):
        model = self.model("(float[N, 5] x) => (float[N, 5] y) { y = Neg(x) }")
        for samples, message in [
            ({}, "lacks"),
            ({"x": normal(9, 4)}, "the shape"),
            ({"x": normal(1, 5)}, "at least two"),
            ({"x": np.where(np.arange(500).reshape(100, 5) == 7, np.nan, 1)}, r"x\[1, 2\] is NaN"),
        ]:
            with self.assertRaisesRegex(ValueError, message):
                sliceproof.prepare(model, samples, self.out)


if __name__ == "__main__":
    unittest.main()
