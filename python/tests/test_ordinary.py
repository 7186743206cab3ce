"""Ordinary models and samples, which prepare must take."""

import numpy as np
import onnx
import pandas
from onnx import TensorProto, helper
from onnxruntime.quantization import QuantFormat, quantize_static
from skl2onnx import to_onnx
from sklearn.decomposition import PCA, TruncatedSVD
from sklearn.ensemble import RandomForestRegressor
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler

import sliceproof
import test_fidelity
import test_labels
import test_prepare
from cases import TIES, f32, model, normal, random


class OrdinaryTest(test_fidelity.FidelityTest):
    def test_a_constant_may_be_cast_like_an_input(self) -> None:
        for kind in (np.int64, np.float64):
            self.faithful(model("(float[N, 3] x) => (float[N, 3] y) { c = CastLike(two, x) y = Mul(x, c) }", two=kind(2)), {"x": normal(5, 3)})

    def test_a_float_may_be_cast_to_a_double_to_find_its_infinities(self) -> None:
        """As PyTorch's TorchScript exporter writes nan_to_num."""
        text = "(float[N, 1] a, float[N, 1] b) => (float[N, 1] y) { r = Div(a, b) d = Cast<to = 11>(r) i = IsInf(d) y = Where(i, seven, r) }"
        self.prepare(model(text, seven=f32(7)), {"a": normal(9, 1), "b": normal(9, 1)})
        rows = {"a": f32([[1], [-1], [3], [3e38], [3e38]]), "b": f32([[0], [0], [2], [1], [0.5]])}
        self.assertFalse(self.right_or_marked(rows, 0).any())

    def test_classes_need_not_be_sorted(self) -> None:
        graph, x = model('(float[N, 2] x) => (float[N, 2] y) { y = ai.onnx.ml.ZipMap<classlabels_strings = ["ok", "fraud"]>(x) }'), normal(9, 2)
        maps = helper.make_map_type_proto(TensorProto.STRING, helper.make_tensor_type_proto(TensorProto.FLOAT, []))
        graph.graph.output[0].type.CopyFrom(helper.make_sequence_type_proto(maps))
        self.prepare(graph, {"x": x})
        np.testing.assert_array_equal(sliceproof.run(self.out, {"x": x})["y"], x)

    def test_samples_are_matched_as_any_table_is(self) -> None:
        frame = pandas.DataFrame(normal(9, 2), columns=["amount", "age"])
        capitals = frame[["age", "amount"]].rename(columns=str.upper)
        wide = model("(float[N, 2] x) => (float[N, 1] y) { a, b = Split<axis = 1, num_outputs = 2>(x) y = Sub(a, b) }")
        apart = model("(float[N, 1] amount, float[N, 1] age) => (float[N, 1] y) { y = Sub(amount, age) }")
        for graph, samples, columns in [(wide, capitals, ["amount", "age"]), (apart, capitals, None), (wide, frame.assign(id=range(9)), None)]:
            self.prepare(graph, samples, columns=columns)
            np.testing.assert_array_equal(sliceproof.run(self.out, samples)["y"].ravel(), frame.amount - frame.age)
        self.prepare(wide, frame.rename(columns={"age": "id"}))  # The model needs this one.

    def test_a_samples_gap_is_taken_for_no_value(self) -> None:
        categories = test_labels.ArrowCategories()
        square = model("(float[N] x) => (float[N] y) { y = Mul(x, x) }")
        for samples in ({"x": categories}, test_labels.ArrowTable(x=categories)):
            with self.subTest(samples), self.assertRaisesRegex(TypeError, "is categorical"):
                self.prepare(square, samples)
        with self.assertRaisesRegex(ValueError, r"x\[1, 0\] is NaN"):
            self.prepare(square, {"x": np.ma.masked_equal([7.0, -1.0], -1)})

    def test_no_name_of_the_file_goes_to_another_column(self) -> None:
        graph = model("(float[N, 2] x) => (float[N, 1] y) { y = MatMul(x, w) }", w=normal(2, 1))
        graph.metadata_props.add(key="sliceproof.columns", value='{"x": ["amount", "days"]}')
        self.prepare(graph, {"x": normal(2, 2)}, columns=["Amount", "age"])
        with self.assertRaisesRegex(ValueError, "in the model's order"):
            self.prepare(graph, {"x": normal(2, 2)}, columns=["Days", "amount"])

    def test_a_forest_after_pca_marks_no_ordinary_claim(self) -> None:
        x = f32(np.c_[random.lognormal(7, 1, 600).round(-1), random.integers(18, 80, 600)])
        fitted = make_pipeline(PCA(), RandomForestRegressor(20, max_depth=10, random_state=0)).fit(x[:400], normal(400))
        self.assertEqual(self.prepare(to_onnx(fitted, x[:1]), {"X": x[400:]}).saturated, 0)

    def forest_after_pca(self, x: np.ndarray, *steps: object) -> float:
        """Returns the share of new rows whose results are not the original's, in float32 or in doubles."""
        steps = steps or (StandardScaler(), PCA())
        fitted = make_pipeline(*steps, RandomForestRegressor(20, max_depth=10, random_state=0)).fit(x[:400], normal(400))
        self.prepare(to_onnx(fitted, x[:1]), {"X": x[:100]}, tolerance=TIES)
        return self.disputed({"X": x[400:]}, 1e-5).mean()

    def test_trees_after_two_projections_are_right(self) -> None:
        for _ in range(3):
            self.assertLess(self.forest_after_pca(f32(random.integers(0, 10, (1400, 3))), TruncatedSVD(2, random_state=0), PCA()), 0.05)

    def test_years_before_a_projection_mark_no_request(self) -> None:
        x = np.c_[2000 + random.integers(0, 25, 1400), random.integers(0, 10, (1400, 9))]
        self.assertLess(self.forest_after_pca(f32(x), TruncatedSVD(5, random_state=0)), 0.01)

    def test_counts_reach_onnx_runtimes_leaves_after_pca(self) -> None:
        for columns, values in (2, 30), (4, 5), (8, 2), (12, 5):
            with self.subTest(columns):
                self.assertLess(self.forest_after_pca(f32(random.integers(0, values, (1000, columns)))), 0.01)

    def test_a_split_on_a_component_that_is_only_rounding_is_not_marked(self) -> None:
        self.forest_after_pca(f32(np.eye(10)[random.integers(0, 10, (1000, 3))].reshape(-1, 30)))

    def test_a_file_grows_with_its_categories_and_not_their_square(self) -> None:
        text = f"(int64[N] x) => (float[N, 1] y) {{ h = ai.onnx.ml.OneHotEncoder<cats_int64s = {list(range(500))}>(x) y = MatMul(h, w) }}"
        self.prepare(model(text, w=normal(500, 1)), {"x": np.arange(2)})
        self.assertLess(self.out.stat().st_size, 100_000)
        self.agrees({"x": np.array([0, 499, 7])})
        self.assertEqual(self.right_or_marked({"x": np.array([500, -1])}, 0).tolist(), [False, False])
        self.assertLess(self.prepare(onnx.load(self.source), {"x": np.arange(500)}, bits=16).outputs["y"].greatest, 0.01)
        self.assertLess(self.out.stat().st_size, 100_000)

    def test_so_does_one_with_a_deep_one_hot_or_a_long_running_sum(self) -> None:
        hot = model("(int64[N] x) => (float[N, 3000] y) { y = OneHot(x, depth, values) }", depth=3000, values=f32([-1, 2]))
        self.faithful(hot, {"x": np.array([0, 2999, -1, 5])})
        self.assertLess(self.out.stat().st_size, 100_000)
        for options in ("exclusive = 0", "exclusive = 1, reverse = 1"):
            total = model(f"(float[N, 3000] x) => (float[N, 3000] y) {{ y = CumSum<{options}>(x, last) }}", last=1)
            self.faithful(total, {"x": f32(random.integers(0, 9, (2, 3000)))})
            self.assertLess(self.out.stat().st_size, 1_000_000)

    def test_a_hundred_ids_of_ten_digits_are_categories(self) -> None:
        ids = 10**9 + 7919 * np.arange(100)
        self.faithful(model(f"(int64[N] x) => (float[N, 100] y) {{ y = ai.onnx.ml.OneHotEncoder<cats_int64s = {ids.tolist()}>(x) }}"), {"x": ids[:4]})

    def test_many_numbers_that_float32_takes_for_one_are_told_apart(self) -> None:
        for kind, keys in [("int64", 10**12 + 2 * np.arange(300)), ("double", 0.1 + 2e-12 * np.arange(300))]:
            table = f"keys_tensor = {kind}[300] {{{', '.join(map(str, keys))}}}, values_int64s = {random.permutation(300).tolist()}"
            self.faithful(model(f"({kind}[N] x) => (int64[N] y) {{ y = ai.onnx.ml.LabelEncoder<{table}>(x) }}"), {"x": keys[::7]})
            with self.assertWarnsRegex(UserWarning, "unknown category"):
                self.assertEqual(sliceproof.run(self.out, {"x": keys[:2].mean(keepdims=True).astype(keys.dtype)}, doubles=True)["y"], -1)

    def test_an_unknown_category_may_be_a_nan_that_is_imputed(self) -> None:
        text = """(string[N, 1] x) => (float[N, 1] y) {
            e = ai.onnx.ml.LabelEncoder<keys_strings = ["a", "b"], values_floats = [0.0, 1.0], default_float = nan>(x)
            y = ai.onnx.ml.Imputer<imputed_value_floats = [0.4], replaced_value_float = nan>(e) }"""
        self.prepare(model(text), rows := {"x": np.array([["a"], ["b"], ["c"]], object)})
        self.assertFalse(self.right_or_marked(rows, 0).any())

    def test_bins_with_edges_in_doubles(self) -> None:
        """As skl2onnx 1.21 writes KBinsDiscretizer."""
        text = """(float[N, 1] x) => (int64[N, 1] y) { d = Cast<to = 11>(x) l = Less(d, edges) b = Cast<to = 11>(l)
            z = Mul(d, zero) o = Add(z, one) c = Concat<axis = 1>(b, o) y = ArgMax<axis = 1>(c) }"""
        edges = np.sort(random.normal(size=9))
        x = np.concatenate([np.nextafter(f32(edges), f32(edges) + step) for step in (-1, 0, 1)])
        self.faithful(model(text, edges=edges, zero=np.zeros(1), one=np.ones(1)), {"x": x[:, None]})

    def test_interpolation_in_a_table_of_doubles(self) -> None:
        """As skl2onnx 1.21 writes an isotonic calibration."""
        text = """(float[N, 2] x) => (float[N, 1] y) { m = ReduceMax(x, last) d = Cast<to = 11>(m) h = Max(d, least) c = Min(h, most)
            l = Less(inner, c) i = Cast<to = 7>(l) k = ReduceSum(i, last) x0 = Gather(a, k) x1 = Gather(b, k) y0 = Gather(p, k) y1 = Gather(q, k)
            dy = Sub(y1, y0) dx = Sub(x1, x0) o = Sub(c, x0) s = Mul(dy, o) t = Div(s, dx) z = Add(y0, t) y = Cast<to = 1>(z) }"""
        knots, levels = np.sort(np.add.outer(random.uniform(0.1, 0.9, 5), [0, 3e-7]), None), np.sort(random.random(6)).repeat(2)[1:-1]
        tables = {"a": knots[:-1], "b": knots[1:], "p": levels[:-1], "q": levels[1:], "inner": knots[1:-1], "least": knots[0], "most": knots[-1]}
        near = np.r_[random.random(20), np.add.outer(knots, [-1e-7, 0, 1e-7]).ravel()]
        self.faithful(model(text, last=[1], **tables), {"x": f32(np.c_[near, near])})
        layer = model(text.replace("ReduceMax(x, last)", "MatMul(x, w)"), last=[1], w=f32([[1], [0.3]]), **tables)
        self.faithful(layer, {"x": f32(np.c_[near, 0 * near])})  # Training rows lie on the knots, and are not marked.

    def test_too_many_values_for_floats_are_refused_in_those_terms(self) -> None:
        with self.assertRaisesRegex(sliceproof.Refused, "250,000 values.*209,715"):
            self.prepare(model("(float[N, 1] x) => (float[N, 250000] y) { y = Mul(x, w) }", w=normal(250_000)), {"x": normal(2, 1)})

    def test_a_picture_of_299_pixels_is_taken(self) -> None:
        self.prepare(model("(float[N, 3, 299, 299] x) => (float[N, 3, 299] y) { y = Gather<axis = 3>(x, first) }", first=0), {"x": normal(2, 3, 299, 299)})

    def transformer(self, form: QuantFormat) -> dict[str, np.ndarray]:
        """Quantizes one with ONNX Runtime's quantizer, and returns its samples."""
        path = test_fidelity.ZOO / "ft_transformer-dynamo.onnx"
        samples = dict(np.load(path.with_suffix(".npz")))
        quantize_static(onnx.load(path), self.out, test_prepare.Samples(samples), form)
        self.source = self.out
        return samples

    def test_a_transformer_from_quantize_static_is_within_a_hundredth_of_onnx_runtime(self) -> None:
        for form in (QuantFormat.QOperator, QuantFormat.QDQ):
            with self.subTest(form):
                samples = self.transformer(form)
                self.right_or_marked(samples, 0.01 * np.ptp(test_fidelity.session(onnx.load(self.out)).run(None, samples)[0]))
