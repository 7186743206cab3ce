"""Models whose requests vary in length, on requests unlike their samples. Each result is the model's, or is marked."""

import math
import tempfile
import unittest
from pathlib import Path
from typing import Any

import numpy as np
import onnx

import random_lengths
import sliceproof
import unseen
from cases import f32, model, normal, random, reseed
from random_lengths import BY_POSITION, note, transformer
from test_scaled import BLOCK, HEADS, LONGEST, WIDTH, WORDS, encoder
from unseen import Drawn, Request

SCALED = {"bits": "auto", "max_length": LONGEST}


class Case(unittest.TestCase):
    def setUp(self) -> None:
        reseed()
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def check(self, drawn: Drawn, marked: int = 0) -> None:
        """So many later results are marked, and the others are the model's."""
        self.assertEqual(unseen.differences(drawn, unseen.prepare(drawn, self.folder)), ([], marked))

    def refused(self, drawn: Drawn, reason: str) -> None:
        with self.assertRaisesRegex(sliceproof.Refused, reason):
            unseen.prepare(drawn, self.folder)


class RandomModels(unittest.TestCase):
    """make check-unseen tries some thousands."""

    def check(self, seeds: range) -> None:
        refused = []
        for seed in seeds:
            verdict, seen = unseen.outcome(drawn := random_lengths.draw(seed))
            self.assertIn(verdict, ["right", "refused"], story := f"{seed}, {drawn.story}: {seen}")
            refused += [story] * (drawn.is_listed and verdict == "refused")
        self.assertLessEqual(len(refused), math.ceil(unseen.MOST_REFUSED * len(seeds)), refused)

    def test_lines(self) -> None:
        self.check(range(0, 40, 2))

    def test_transformers(self) -> None:
        self.check(range(1, 40, 2))


def of_lines(text: str, later: list[Request], longest: int = 8, **constants: Any) -> Drawn:
    graph = model(f"(float[N, L] x, float[N, L] units) => (float[N, 1] y) {{ {text} }}", one=[1], **constants)
    return Drawn("", graph, [{"x": abs(normal(n)), "units": 1 + abs(normal(n))} for n in (3, 5, 1)], later, options={"max_length": longest})


class Lines(Case):
    def test_a_rule_for_late_lines_is_refused(self) -> None:
        for name in "a mask of late lines", "a late decay", "late lines read again", "a triangle":
            with self.subTest(name):
                drawn = of_lines(f"{BY_POSITION[name]} y = ReduceMax(z, one)", [], 256, zero=0, step=1, late=128, low=-1e9)
                self.refused(drawn, "treats some positions unlike others")

    def test_a_constant_may_be_a_length_at_which_the_file_is_written(self) -> None:
        self.check(of_lines("a = Min(x, cap) b = Mul(a, gain) y = ReduceMean(b, one)", [{"x": f32([500, 3]), "units": f32([1, 1])}], cap=101.0, gain=103.0))

    def test_a_line_may_be_a_divisor_and_its_negative_zero_is_marked(self) -> None:
        later = [{"x": f32([6, 1, 2]), "units": f32([2, 1, last])} for last in (4, 0.0, -0.0)]
        self.check(of_lines("a = Div(x, units) b = Tanh(a) y = ReduceSum(b, one)", later), marked=1)

    def test_a_sample_that_its_type_would_change_is_refused(self) -> None:
        graph = model("(int64[N, L] x) => (float[N, 1] y) { a = Cast<to = 1>(x) y = ReduceSum(a, one) }", one=[1])
        with self.assertRaisesRegex(ValueError, "takes int64 for 'x', and a sample has 9.5"):
            unseen.prepare(Drawn("", graph, [{"x": np.array([4])}, {"x": np.array([9.5, 20])}], [], options={"max_length": 4}), self.folder)


def with_term(term: str, later: list[dict[str, Any]], **options: Any) -> Drawn:
    """No sample is 65, or has one of the first four words."""
    samples = [each for each in (note(n) for n in random.integers(3, LONGEST + 1, 30)) if each["facts"][0] != 65]
    requests = [note(len(changed.get("ids", range(5)))) | {name: np.asarray(x, samples[0][name].dtype) for name, x in changed.items()} for changed in later]
    return Drawn("", transformer(term, **options), samples, requests, options=SCALED)


class Jumps(Case):
    def test_a_feature_at_a_threshold_takes_the_models_side(self) -> None:
        for term, comparison in ("an age's threshold", "Greater"), ("an age's threshold", "Equal"), ("an age's band", ""):
            with self.subTest(term, comparison=comparison):
                self.check(with_term(term, [{"facts": [age, 1]} for age in (64, 65, 66)], comparison=comparison))
        self.check(with_term("an amount's threshold", [{"money": [amount, 1]} for amount in (999.99, 1000, 1000.01)]))

    def test_a_small_amount_keeps_its_logarithm(self) -> None:
        drawn = with_term("a logarithm", [{"money": [amount, 1]} for amount in (0, 3.5, 12, 30)])
        drawn.samples[0]["money"][0] = 600_000
        self.check(drawn)

    def test_a_share_of_words_is_rounded_as_float32_is(self) -> None:
        self.check(with_term("a share of words", [{"ids": [3] * count + [9] * (10 - count)} for count in (0, 1, 2)], comparison="GreaterOrEqual"))

    def test_a_table_of_integers_is_compared_exactly(self) -> None:
        self.check(with_term("a word's class", [{"ids": [word] * 3} for word in range(4)], classes=np.int64(np.arange(WORDS)[:, None] * [1, 1] < 4) * 3))

    def test_a_result_beside_a_jump_of_an_activation_is_marked(self) -> None:
        later = [{"money": [1500 + gap, 500]} for gap in (-300, -0.01, 0, 0.01, 300)]
        self.check(with_term("an amount over another", later), marked=3)

    def test_so_is_one_on_a_slope_that_is_as_steep_as_a_jump(self) -> None:
        later = [{"money": [1500 + gap, 1500]} for gap in (-300, -0.4, 0.4, 300)]
        with self.subTest("within the model"):
            self.check(with_term("a soft threshold", later), marked=2)
        for ending in "Sigmoid", "Softmax":
            with self.subTest(ending):
                drawn = with_term(f"{random_lengths.AMOUNT} o1 = Slice(money, one, two, one) o = Sub(amount, o1)", later, ending=ending, worths=f32([[2, -2, 1]]))
                self.check(drawn, marked=2)

    def test_so_are_small_amounts_that_a_normalization_would_magnify(self) -> None:
        later = [{"money": amounts} for amounts in ([2.4, 11], [0.5, 3.2], [2400, 11], [900, 4000])]
        for step in "LpNormalization(money)", "LayerNormalization(o1, gain)":
            with self.subTest(step):
                spread = f"o1 = MatMul(money, wide) o2 = {step} o = MatMul(o2, {'pair' if 'money' in step else 'narrow'})"
                self.check(with_term(spread, later, wide=normal(2, WIDTH), narrow=normal(WIDTH, 1) / 4), marked=2)

    def test_a_near_tie_of_classes_is_marked(self) -> None:
        """An amount moves the first score across the greatest of the others, in small steps."""
        term = f"{random_lengths.AMOUNT} o = Div(amount, large)"
        drawn = with_term(term, [], ending="ArgMax")
        scores = onnx.ModelProto()
        scores.CopyFrom(drawn.model)
        scores.graph.output.add(name="scores")
        request = note(6) | {"money": f32([0, 0])}
        first, *others = unseen.session(scores).run(["scores"], unseen.batch(request))[0][0]
        tie = (max(others) - first) * 1500
        drawn.later = [request | {"money": f32([tie + step, 0])} for step in (-1500, *np.linspace(-0.1, 0.1, 11), 1500)]
        self.check(drawn, marked=11)

    def test_a_jump_in_each_token_is_refused(self) -> None:
        for term in "weights where a state is positive", "a count of positive states":
            with self.subTest(term):
                self.refused(with_term(term, []), "an activation of each token")


class Places(Case):
    def test_a_word_past_the_end_is_marked(self) -> None:
        self.check(with_term("the word after a marker", [{"ids": [9, 3, 20]}, {"ids": [9, 20, 3]}]), marked=1)

    def test_a_negative_place_counts_from_the_requests_end(self) -> None:
        for term in "the state before a marker", "a place's worth":
            with self.subTest(term):
                self.check(with_term(term, [{"ids": random.integers(4, WORDS, n)} for n in (1, 7, LONGEST - 1, LONGEST)]))

    def test_a_late_place_counts_from_the_start(self) -> None:
        drawn = with_term("a late token", [{"ids": random.integers(4, WORDS, n)} for n in (12, 13, LONGEST)])
        drawn.samples = [note(n) for n in random.integers(13, LONGEST + 1, 12)]
        self.check(drawn, marked=1)

    def test_a_quotient_by_a_count_of_zero_is_marked(self) -> None:
        self.check(with_term("a whole quotient of counts", [{"ids": [3, 3]}, {"ids": [3, 9]}]), marked=1)


def padded(lengths: Any, is_before: bool = False) -> list[Request]:
    masks = [np.int64(np.arange(LONGEST)[:: -1 if is_before else 1] < n) for n in lengths]
    return [{"ids": random.integers(1, WORDS, LONGEST) * mask, "mask": mask} for mask in masks]


class Texts(Case):
    def test_a_file_of_one_length_takes_shorter_requests_only_if_padding_changes_nothing(self) -> None:
        some = random.integers(3, LONGEST + 1, 20)
        for head, samples in ("a mean", padded([LONGEST] * 20)), ("the last token", padded(some, True)), ("a masked mean", padded(some, True)):
            with self.subTest(head):
                self.refused(Drawn("", encoder(HEADS[head], shape=f"1, {LONGEST}"), samples, [], options=SCALED), "depends on the padding")
        graph = encoder(HEADS["a masked mean"], shape=f"1, {LONGEST}")
        original, later = unseen.session(graph), [{"ids": random.integers(1, WORDS, n), "mask": np.ones(n, np.int64)} for n in (1, 9, LONGEST)]

        def answer(request: Request) -> Any:
            return original.run(None, {name: np.pad(x, [(0, 0), (0, LONGEST - x.shape[1])]) for name, x in request.items()})[0]

        self.check(Drawn("", graph, padded(some), later, options=SCALED, answer=answer))

    def test_no_model_is_refused_for_requests_that_prepare_has_made(self) -> None:
        samples = padded(random.integers(8, LONGEST + 1, 40))
        later = [{name: x[:8] for name, x in request.items()} for request in samples[:5]]
        with self.subTest("the second token"):
            self.check(Drawn("", encoder("g = Gather<axis = 1>(h, one) p = Squeeze(g, one) y = MatMul(p, out)"), samples, later, options=SCALED))
        with self.subTest("a mask whose ones are the padding"):
            graph = encoder(HEADS["the first token"], block=BLOCK.replace("kept = Cast<to = 1>(mask) hidden = Sub(unit, kept)", "hidden = Cast<to = 1>(mask) kept = Sub(unit, hidden)"))
            self.check(Drawn("", graph, *([each | {"mask": 1 - each["mask"]} for each in requests] for requests in (samples, later)), options=SCALED))

    def test_a_faint_word_is_marked(self) -> None:
        graph = encoder(HEADS["a mean"])
        (table,) = (t for t in graph.graph.initializer if t.name == "table")
        table.CopyFrom(onnx.numpy_helper.from_array(normal(WORDS, WIDTH) * f32([*np.logspace(-4.5, -3.5, 4)] + [1] * (WORDS - 4))[:, None], "table"))
        (first,) = (node for node in graph.graph.node if node.output == ["x"])
        first.CopyFrom(onnx.helper.make_node("LayerNormalization", ["words", "gain", "bias"], ["x"], epsilon=1e-8))
        samples, later = [note(n) for n in range(1, 20)], [note(2) | {"ids": np.array([word, word])} for word in range(6)]
        self.check(Drawn("", graph, *([{name: each[name] for name in ("ids", "mask")} for each in requests] for requests in (samples, later)), options=SCALED), marked=4)

    def test_a_rate_that_is_too_great_for_the_card_is_marked(self) -> None:
        term = f"{random_lengths.AMOUNT} o1 = Greater(amount, edge) o2 = Cast<to = 1>(o1) o = Mul(o2, ten)"
        drawn = with_term(term, [{"money": [amount, 1]} for amount in (5, 6000)], ending="Exp", edge=f32(5000), ten=f32(50))
        drawn.samples = [each for each in drawn.samples if each["money"][0] < 5000]
        self.check(drawn, marked=1)


class Crowds(Case):
    def test_a_crowd_of_one_code_is_marked_if_its_weights_are_too_coarse(self) -> None:
        """The code 0 weighs 23,000 / 0.45 times as much as the code 1, and the others are between."""
        text = """(int64[N, L] codes) => (float[N, 1] y) {
            h = Gather(table, codes) s = MatMul(h, first) w = Softmax<axis = 1>(s) m = Mul(h, w) p = ReduceSum<keepdims = 0>(m, one) y = MatMul(p, second) }"""
        table = np.concatenate([f32([[5.42, -2], [-5.42, 2]]), normal(WORDS - 2, 2)])
        graph = model(text, table=table, first=f32([[1], [0]]), second=f32([[0], [1]]), one=[1])
        later = [[1] * 3900, [0] + [1] * 4095, [1] * 300, [0] + [1] * 300, random.integers(2, WORDS, 4096)]
        samples = [random.integers(2, WORDS, n) for n in random.integers(1, 100, 20)]
        self.check(Drawn("", graph, *([{"codes": np.array(each)} for each in rows] for rows in (samples, later)), options={"bits": "auto", "max_length": 4096}), marked=2)

    def test_so_is_one_in_attention(self) -> None:
        block = BLOCK.replace("places = Slice(place_table, zero, count)", "").replace("e = Add(words, places)", "e = Identity(words)")
        samples = [{"ids": random.integers(0, WORDS, n), "mask": np.ones(n, np.int64)} for n in range(1, 21)]
        later = [{"ids": np.full(n, 7), "mask": np.ones(n, np.int64)} for n in (40, 640)]
        self.check(Drawn("", encoder(HEADS["the first token"], block=block), samples, later, options={"bits": "auto", "max_length": 640}), marked=1)
