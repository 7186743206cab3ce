"""Models that prepare could read rightly for their samples, and wrongly for some requests."""

from typing import Any

import numpy as np
import onnx

import sliceproof
import test_fidelity
from cases import f32, model, normal, random

ONE = "(float[N, 1] x) => (float[N, 1] y) { %s }"
TWO = "(float[N, 1] a, float[N, 1] b) => (float[N, 1] y) { %s }"


def column(*values: float) -> Any:
    return f32(values)[:, None]


class MisreadingsTest(test_fidelity.FidelityTest):
    def marks(self, graph: onnx.ModelProto, atol: float = 1e-5, **rows: Any) -> list[int]:
        """Prepares a model on its first two rows, and lists those that are marked. The others must be right."""
        self.prepare(graph, {name: x[:2] for name, x in rows.items()})
        return np.flatnonzero(self.right_or_marked(rows, atol)).tolist()

    def in_one_rounding(self, graph: onnx.ModelProto, **rows: Any) -> None:
        self.prepare(graph, {name: x[:2] for name, x in rows.items()})
        self.rounded_once(rows)

    def test_each_limit_marks_though_a_later_node_hides_it(self) -> None:
        for nodes, beyond in [
            ("h = Cast<to = 10>(x) z = Cast<to = 1>(h)", 65520),
            ("h = Cast<to = 10>(x) m = Mul(h, h) z = Cast<to = 1>(m)", 300),
            ("z = Sin(x)", 2e6),
            ("z = Mod<fmod = 1>(x, k)", 1e6),
            ("i = Cast<to = 6>(x) m = Add(i, i) z = Cast<to = 1>(m)", 2e9),
        ]:
            with self.subTest(nodes):
                self.assertEqual(self.marks(model(ONE % f"{nodes} y = Tanh(z)", k=0.3), x=column(1, 2, 200, beyond, -beyond)), [3, 4])

    def test_a_mask_of_float16_marks_nothing(self) -> None:
        text = "(float[N, 2] x) => (float[N, 2] y) { h = Cast<to = 10>(x) s = Add(h, mask) w = Softmax(s) y = Cast<to = 1>(w) }"
        self.assertEqual(self.marks(model(text, mask=np.float16([0, -65504])), x=100 * normal(20, 2)), [])

    def test_whole_powers_and_roots_are_exact(self) -> None:
        self.faithful(model(ONE % "y = Pow(ten, x)", ten=10.0), {"x": column(*range(-10, 11))}, rtol=0)
        self.faithful(model("(float[N, 1] x) => (float[N, 4] y) { y = Pow(x, p) }", p=f32([0, 1, 2, 5])), {"x": column(*range(-20, 21))}, rtol=0)
        hard = column(1.0000001, 1.0000004, 3.9999998, 1.9692776, 3.419936, *range(0, 100_000, 50))
        self.faithful(model(ONE % "y = Sqrt(x)"), {"x": np.r_[hard, abs(test_fidelity.spread_out(500, -30, 38))]}, rtol=0)

    def test_a_jump_that_a_last_bit_decides_is_not_marked(self) -> None:
        for jump in ["y = Floor(e)", "c = GreaterOrEqual(e, k) y = Cast<to = 1>(c)", "c = Equal(e, k) y = Cast<to = 1>(c)", "y = Mod<fmod = 1>(e, k)",
                     "i = Cast<to = 7>(e) y = Cast<to = 1>(i)", "y = ai.onnx.ml.LabelEncoder<keys_floats = [4.0], values_floats = [1.0]>(e)"]:  # fmt: skip
            with self.subTest(jump):
                graph = model(ONE % f"l = Log(x) e = Div(l, ln) {jump}", ln=float(np.log(10)), k=4.0)
                self.in_one_rounding(graph, x=column(20, 10_000, 1, 9999.5, 10_000.5))

    def test_nor_is_one_of_doubles(self) -> None:
        x, digits = np.array([[23.0], [34], [1e6], [1e6 + 1e-4], [1e6 - 1e-4]]), "l = Log(x) e = Div(l, ln)"
        for nodes in [f"{digits} y = Floor(e)", "e = Pow(x, third) y = Floor(e)", f"{digits} d = Floor(e) u = Pow(ten, d) q = Div(x, u) y = Floor(q)"]:
            with self.subTest(nodes):
                constants = {"ln": np.log(10), "third": np.float64(1 / 3), "ten": np.float64(10)}
                self.prepare(model((ONE % nodes).replace("float", "double"), **constants), {"x": x[:2]})
                self.assertLessEqual(set(np.flatnonzero(self.disputed({"x": x}, 0))), {2})

    def test_a_whole_root_of_a_double_is_exact(self) -> None:
        graph = model((ONE % "e = Pow(x, p) y = Floor(e)").replace("float", "double"), p=np.float64(0.25))
        self.faithful(graph, {"x": np.arange(1.0, 200)[:, None] ** 4}, rtol=0)

    def test_a_power_and_a_sigmoid_are_rounded_once_in_the_proof_and_in_the_card(self) -> None:
        self.in_one_rounding(model(ONE % "e = Pow(x, third) y = Ceil(e)", third=1 / 3), x=column(*np.arange(1, 200) ** 3))
        for node in ("Pow(x, p)", "Pow(p, x)", "Sigmoid(x)"):
            for rest in ("y = Identity(e)", "d = Cast<to = 11>(e) s = Sub(d, k) r = Floor(s) t = Sub(s, r) y = Cast<to = 1>(t)"):
                with self.subTest(node, rest=rest):
                    self.in_one_rounding(model(ONE % f"e = {node} {rest}", p=0.37, k=np.float64(0.1)), x=abs(3 * normal(300, 1)))

    def test_a_scaled_double_is_rounded_once(self) -> None:
        for kind, x in [("float", 100 * normal(500, 3)), ("double", random.normal(0, 100, (500, 3)))]:
            for nodes in ["s = Sub(d, m) z = Div(s, k)", "z = Mul(d, k)", "s = Sub(m, d) r = Abs(s) h = Mul(r, m) z = Div(h, k)"]:
                with self.subTest(kind=kind, nodes=nodes):
                    text = f"({kind}[N, 3] x) => (float[N, 3] y) {{ d = Cast<to = 11>(x) {nodes} y = Cast<to = 1>(z) }}"
                    self.faithful(model(text, m=random.normal(0, 100, 3), k=random.uniform(1, 9, 3)), {"x": x}, rtol=0)

    def test_a_divisor_of_zero_has_the_right_sign_or_is_marked(self) -> None:
        rows, table = {"a": column(1, 2, 3, 3, 3), "b": column(2, -3, 0, -0.0, -0.25)}, f32([1, 2, 0, -0.0])
        for nodes, marked in [
            ("q = Div(a, b)", [3]),
            ("q = Pow(b, low)", [3]),
            ("n = Neg(b) d = Round(n) q = Div(a, d)", [3]),
            ("r = Div(b, b) c = IsNaN(r) q = Where(c, zero, r)", []),
            ("r = Div(a, b) c = Equal(b, zero) q = Where(c, zero, r)", []),
            ("i = Cast<to = 7>(a) d = Gather(table, i) q = Div(a, d)", []),
            ("d = Abs(b) q = Div(a, d)", []),
            ("d = Add(b, high) q = Div(a, d)", []),
            ("i = Cast<to = 7>(b) d = Cast<to = 1>(i) q = Div(a, d)", [2, 3, 4]),
            ("n = Neg(b) d = Relu(n) r = Div(a, d) c = Less(zero, d) q = Where(c, r, zero)", []),
        ]:
            with self.subTest(nodes):
                self.assertEqual(self.marks(model(TWO % f"{nodes} y = Clip(q, low, high)", low=-5.0, high=5.0, zero=0.0, table=table), **rows), marked)

    def test_a_file_with_marks_is_not_prepared_again(self) -> None:
        samples = {name: np.int32([1, 2]) for name in "ab"}
        self.prepare(model("(int32[N] a, int32[N] b) => (int32[N] y) { y = Mul(a, b) }"), samples)
        for bits in (None, "auto"):
            with self.assertRaisesRegex(sliceproof.Refused, "marks of its own"):
                sliceproof.prepare(self.out, samples, self.out, bits=bits, quiet=True)

    def test_what_is_not_read_is_refused(self) -> None:
        samples = {"x": normal(2, 3, 3), "k": np.zeros(2, np.int64)}
        for nodes, reason in [
            ("y = Attention<q_num_heads = 1, kv_num_heads = 1, left_window_size = 4>(x, x, x)", "attribute left_window_size"),
            ("y = Attention<q_num_heads = 1, kv_num_heads = 1, softmax_precision = 10>(x, x, x)", "attribute softmax_precision"),
            ("s = Squeeze(k) y = Trilu(x, s)", "input 2 must not depend"),
            ("y = Relu(x, k)", "input 2"),
            ("y = custom.Relu(x)", "domain"),
        ]:
            with self.subTest(nodes), self.assertRaisesRegex(sliceproof.Refused, reason):
                self.prepare(model(f"(float[N, 3, 3] x, int64[N] k) => (float[N, 3, 3] y) {{ {nodes} }}", 25), samples)

    def test_a_shape_that_depends_on_the_request_is_refused_by_name(self) -> None:
        text = "(float[1, 4] x) => (float[1] y) { n = NonZero(x) t = Transpose(n) g = GatherND(x, t) y = Gather(g, second) }"
        with self.assertRaisesRegex(sliceproof.Refused, r"node 'y' \(Gather\): it reads what a NonZero selects"):
            self.prepare(model(text, second=[1]), {"x": normal(2, 4)})

    def test_a_remainder_of_floats_has_the_sign_of_its_divisor(self) -> None:
        for day in (24.0, -24.0):
            self.faithful(model(ONE % "y = Mod(x, day)", 28, day=day), {"x": np.sign(f32(day)) * column(8, 20, -4, -24, -30.5, 0)}, rtol=0)

    def test_a_length_or_an_index_that_onnx_runtime_refuses_is_marked(self) -> None:
        for op, gates in {"LSTM": 4, "GRU": 3, "RNN": 1}.items():
            text = f"""(float[N, 5, 3] x, int32[N] n) => (float[N, 2] y) {{
                t = Transpose<perm = [1, 0, 2]>(x) all, h = {op}<hidden_size = 2>(t, w, r, "", n) y = Squeeze(h, first) }}"""
            graph = model(text, w=normal(1, 2 * gates, 3), r=normal(1, 2 * gates, 2), first=[0])
            self.faithful(graph, {"x": normal(6, 5, 3), "n": np.int32([1, 5, 0, -1, 6, 100])}, atol=1e-5)
        text = "(int64[N, 1] i) => (float[N, 1] y) { y = ai.onnx.ml.ArrayFeatureExtractor(table, i) }"
        self.faithful(model(text, table=normal(3)), {"i": np.int64(column(0, 2, -1, 3, 4))})
        text = '(int32[N, 1] i) => (float[N, 1, 4] y) { y, m = com.microsoft.EmbedLayerNormalization(i, "", table, table, "", gain, gain) }'
        self.faithful(model(text, table=normal(3, 4), gain=normal(4)), {"i": np.int32(column(0, 2, -1, 3, 4))}, atol=1e-5)

    def test_a_normalization_of_nearly_equal_values_keeps_its_digits(self) -> None:
        graph = model("(float[N, 4] x) => (float[N, 4] y) { y = MeanVarianceNormalization<axes = [1]>(x) }", 13)
        self.faithful(graph, {"x": np.r_[normal(2, 4), f32(5000 + random.integers(-3, 4, (50, 4)))]}, atol=1e-5)

    def test_a_nan_that_a_later_node_hides_is_read_rightly_or_marked(self) -> None:
        x = f32([[1, 2], [3, 4], [2, np.nan], [np.nan, 5], [-3e38, 3e38]])
        for nodes, marked in [
            ('h = ai.onnx.ml.Normalizer<norm = "MAX">(x)', []),
            ('a, b = Split<axis = 1, num_outputs = 2>(x) s = Squeeze(b) h = Clip(a, "", s)', []),
            ("s = Gather<axis = 1>(x, last) h = PRelu(x, s)", []),
            ("s = Add(x, x) h = Pow(s, power)", []),
            ("h = ReduceMax(x, last)", [2, 3]),
            ("h = ReduceMin(x, last)", [2, 3]),
            ("h = CumSum(x, last)", [2, 3]),
        ]:
            with self.subTest(nodes):
                text = f"(float[1, 2] x) => (float[1, K] y) {{ {nodes} c = IsNaN(h) t = Tanh(h) y = Where(c, power, t) }}"
                self.assertEqual(self.marks(model(text, last=[1], power=1.5), x=x), marked)

    def test_a_nan_is_a_key_only_from_opset_4(self) -> None:
        for version in (2, 4):
            graph = model(TWO % "k = Mul(a, b) y = ai.onnx.ml.LabelEncoder<keys_floats = [6.0, nan], values_floats = [0.25, 0.75], default_float = 0.5>(k)")
            graph.opset_import[1].version = version
            self.faithful(graph, {"a": column(2, 1, 2), "b": column(3, 1, np.nan)})

    def test_a_gap_may_be_a_category_of_an_input(self) -> None:
        graph = model(ONE % "y = ai.onnx.ml.LabelEncoder<keys_floats = [6.0, nan, 7.0], values_floats = [0.3, 0.7, 0.1], default_float = 0.5>(x)")
        for bits in (None, 16):
            self.prepare(graph, rows := {"x": column(6, 7, np.nan, 6, 7, np.nan)}, bits=bits)
            self.agrees(rows, atol=1e-4)

    def test_a_nan_that_was_rounded_is_still_one(self) -> None:
        for op in ("Round", "Floor", "Ceil", "Sign"):
            graph = model(f"(float[N, 3] x) => (int64[N, 1] y) {{ r = {op}(x) y = ArgMin<axis = 1>(r) }}")
            self.assertEqual(self.marks(graph, x=f32([[1, 2, -3], [3, -2, 1], [-9, np.nan, 5]])), [2])

    def test_the_batch_is_the_axis_that_keeps_samples_apart(self) -> None:
        x, constants = normal(9, 6, 3), {"w": normal(1, 2, 3), "r": normal(1, 2, 2), "second": [1]}
        steps = "all = RNN<hidden_size = 2>(%s, w, r) y = Squeeze(all, second)"
        first = model(f"(float[s77, s27, 3] x) => (float[s77, s27, 2] y) {{ {steps % 'x'} }}", **constants)
        second = model(f"(float[s77, s27, 3] x) => (float[s27, s77, 2] y) {{ t = Transpose<perm = [1, 0, 2]>(x) {steps % 't'} }}", **constants)
        (expected,) = test_fidelity.session(first).run(None, {"x": x.swapaxes(0, 1)})
        for graph in (first, second):
            self.prepare(graph, {"x": x})
            np.testing.assert_allclose(sliceproof.run(self.out, {"x": x})["y"].reshape(9, 6, 2), expected.swapaxes(0, 1), atol=1e-5)
        with self.assertRaisesRegex(sliceproof.Refused, "none keeps two samples apart"):
            self.prepare(model("(float[A, B, 3] x) => (float[A, B, 3] y) { m = ReduceMean(x) y = Sub(x, m) }"), {"x": x + f32(range(9))[:, None, None]})

    def test_the_batch_is_found_though_the_samples_show_nothing(self) -> None:
        x, constants = normal(20, 6, 3), {"w": normal(1, 2, 3), "r": normal(1, 2, 2), "second": [1], "kernel": normal(2, 3, 3), "high": 0.9}
        for steps in [
            "all = RNN<hidden_size = 2>(x, w, r) s = Squeeze(all, second)",
            "t = Transpose<perm = [1, 2, 0]>(x) c = Conv<pads = [2, 0]>(t, kernel) s = Transpose<perm = [2, 0, 1]>(c)",
        ]:
            graph = model(f"(float[L, M, 3] x) => (bool[L, M, 2] y) {{ {steps} y = Greater(s, high) }}", **constants)
            (expected,) = test_fidelity.session(graph).run(None, {"x": x.swapaxes(0, 1)})
            for gain in (0, 0.01):
                with self.subTest(steps, gain=gain):
                    self.prepare(graph, {"x": gain * x})
                    np.testing.assert_array_equal(sliceproof.run(self.out, {"x": x})["y"].reshape(20, 6, 2), expected.swapaxes(0, 1))

    def test_a_jump_that_no_engine_could_move_is_not_marked(self) -> None:
        for nodes, gain in [("m = ReduceMax(s, last) c = Equal(s, m) y = Cast<to = 1>(c)", 1), ("c = Less(s, tiny) y = Where(c, tiny, s)", 20)]:
            graph = model(f"(float[N, 4] x) => (float[N, 4] y) {{ s = Sigmoid(x) {nodes} }}", last=[1], tiny=1e-7)
            self.assertEqual(self.marks(graph, x=gain * normal(100, 4)), [])

    def test_equal_results_of_unequal_values_are_rounded_once(self) -> None:
        a, b = f32(random.uniform(8, 18, (2, 300, 1)))
        a[:9] = b[:9] = normal(9, 1)
        for nodes in ["p = Sigmoid(a) q = Sigmoid(b)", "p = Tanh(a) q = Tanh(b)", "l = Log(a) m = Log(b) p = Neg(l) q = Neg(m)"]:
            for test in ("Greater", "Equal"):
                with self.subTest(nodes, test=test):
                    self.in_one_rounding(model(TWO % f"{nodes} c = {test}(p, q) y = Cast<to = 1>(c)"), a=a, b=b)

    def test_a_small_column_of_a_layer_has_an_error_of_its_own(self) -> None:
        text = "(float[N, 2] x) => (float[N, 2] y) { s = MatMul(x, w) c = Greater(s, k) y = Cast<to = 1>(c) }"
        self.assertEqual(self.marks(model(text, w=f32([[0.9, 1e-7], [0.1, 0.7]]), k=0.1), x=normal(200, 2) * f32([1e6, 1])), [])

    def test_the_logarithm_of_a_small_power_of_two_is_exact(self) -> None:
        powers = 2.0 ** np.arange(17)
        graph = model("(double[N, 17] x) => (double[N, 17] y) { l = Log(x) c = Equal(l, k) y = Cast<to = 11>(c) }", k=np.log(powers))
        self.faithful(graph, {"x": np.tile(powers, (2, 1))})

    def test_a_jump_in_the_tail_of_a_function_is_rounded_once(self) -> None:
        for nodes in ["s = Sigmoid(x) c = Less(s, tiny)", "s = Sigmoid(x) c = Greater(s, one)", "s = Tanh(x) c = Greater(s, one)"]:
            with self.subTest(nodes):
                self.in_one_rounding(model(ONE % f"{nodes} y = Cast<to = 1>(c)", tiny=1e-7, one=1.0), x=column(0, 1, *np.linspace(-19, 19, 2000)))

    def test_the_greatest_of_sigmoids_that_are_nearly_1_is_rounded_once(self) -> None:
        graph = model("(float[N, 4] x) => (int64[N, 1] y) { s = Sigmoid(x) y = ArgMax<axis = 1>(s) }")
        self.in_one_rounding(graph, x=np.r_[normal(2, 4), f32(random.uniform(8, 20, (300, 4)))])
        self.assertEqual(self.marks(graph, x=np.r_[4 * normal(100, 4), f32([[0, 3, 3, 1], [5, 30, 40, 20]])]), [])
