"""PyTorch modules as the model of prepare. make check-prepare runs this, since make test has no PyTorch."""

import functools
import tempfile
import unittest
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import torch
import transformers

import sliceproof
import unseen
from random_modules import CATEGORIES, FAMILIES, OTHER_STEPS, POOLS, RULES, SIZES, STEPS, WORDS, Net, hidden_branch
from sliceproof._prepare.writer import session

LINES = {"amounts": [np.float32(np.arange(2 * n).reshape(n, 2) % 5) for n in (4, 2, 6, 3)]}
TINY = transformers.BertConfig(vocab_size=9, hidden_size=8, num_hidden_layers=1, num_attention_heads=2, intermediate_size=8, initializer_range=0.5)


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
        np.testing.assert_allclose(sliceproof.run(self.out, {"amounts": claim})["prediction"], module(torch.tensor(claim)).detach(), atol=1e-5)

    def test_a_branch_that_the_export_left_out_is_refused(self) -> None:
        for reason, pool in {
            "something else at the length 33 ": lambda h: h.sum(1) if h.shape[1] > 32 else h.mean(1),
            "something else at the length 1 ": lambda h: h[:, 0] * 2 if h.shape[1] == 1 else h.mean(1),
            "at the length 33 than": lambda h: h.sum(1) if 32 < h.shape[1] < 40 else h.mean(1),  # which lies between two rungs
            "fails at the length 64": lambda h: (h + torch.ones(40, 3)[: h.shape[1]]).mean(1),
        }.items():
            with self.subTest(reason), self.assertRaisesRegex(sliceproof.Refused, reason):
                sliceproof.prepare(Pooled(pool), LINES, self.out, max_length=64, quiet=True)


class Tabular(torch.nn.Module):
    def __init__(self, end: Callable[[Any], Any]) -> None:
        super().__init__()
        torch.manual_seed(0)
        self.end, self.zones = end, torch.nn.Embedding(9, 2)
        self.layers = torch.nn.Sequential(torch.nn.BatchNorm1d(5), torch.nn.Linear(5, 8), torch.nn.ReLU(), torch.nn.Dropout(), torch.nn.Linear(8, 2))

    def forward(self, numbers: Any, zone: Any) -> Any:
        return self.end(self.layers(torch.cat([numbers, self.zones(zone)], 1)))


class Frames(unittest.TestCase):
    def setUp(self) -> None:
        self.out, random = Path(self.enterContext(tempfile.TemporaryDirectory()), "prepared.onnx"), np.random.default_rng(0)
        self.frame = pd.DataFrame({"amount": random.normal(size=60), "age": random.integers(9, size=60), "urgent": random.random(60) < 0.5, "zone": random.integers(9, size=60)})
        self.numbers = torch.tensor(self.frame.iloc[:, :3].to_numpy(np.float32))

    def check(self, module: Any, samples: Any, requests: Any, name: str, expected: Any, **options: Any) -> None:
        report = sliceproof.prepare(module, samples, self.out, quiet=True, **options)
        self.assertIn("own forward on 60 samples", str(report))
        outputs = sliceproof.run(self.out, requests)
        self.assertEqual(list(outputs), [name])
        np.testing.assert_allclose(outputs[name], expected.detach(), atol=1e-5)

    def test_a_frame_or_a_matrix_is_the_only_argument(self) -> None:
        torch.manual_seed(0)
        layer, frame = torch.nn.Linear(3, 2), self.frame.drop(columns="zone")
        classifier, noted = torch.nn.Sequential(layer, torch.nn.Softmax(1)), frame.assign(id=range(60), note="a deer")
        self.check(classifier, noted, noted.iloc[:, ::-1], "probabilities", classifier(self.numbers), bound=["note"])
        self.check(layer, frame.astype(int), frame, "prediction", layer(self.numbers))
        self.check(layer, self.numbers, self.numbers.numpy(), "prediction", layer(self.numbers))
        self.check(layer, frame.to_numpy(float), frame.to_numpy(float), "prediction", layer(self.numbers))
        with self.assertRaisesRegex(sliceproof.Refused, r"call its float\(\) first"):
            sliceproof.prepare(layer.double(), frame, self.out)

    def test_each_argument_has_its_own_columns(self) -> None:
        for name, end in [
            ("probabilities", lambda y: y[:, 0].sigmoid().squeeze()),
            ("probabilities", lambda y: y.exp() / y.exp().sum(1, keepdim=True)),
            ("prediction", lambda y: y[:, 0]),
        ]:
            module = Tabular(end)
            expected = module.eval()(self.numbers, torch.tensor(self.frame.zone))
            self.check(module.train(), self.frame, self.frame.iloc[:, ::-1], name, expected, columns={"numbers": ["amount", "age", "urgent"]})
            self.assertTrue(module.training)
        with self.assertRaisesRegex(ValueError, "forward takes 'numbers'"):
            sliceproof.prepare(module, self.frame, self.out)

    def test_a_module_that_mixes_the_rows_of_a_batch_is_refused(self) -> None:
        with self.assertRaisesRegex(sliceproof.Refused, "differs from its forward .* on 60 of 60 samples"):
            sliceproof.prepare(Tabular(lambda y: y - y.mean(0) / 2), (self.numbers, self.frame.zone), self.out)

    def test_a_saved_module_is_loaded_only_if_it_is_trusted(self) -> None:
        layer, folder = torch.nn.Linear(3, 1), self.out.parent
        (folder / "data").mkdir()
        (folder / "MLmodel").write_text("flavors:\n  pytorch:\n    model_data: data\n")
        torch.save(layer, folder / "data" / "model.pth")
        with self.assertRaisesRegex(sliceproof.Refused, "trust_pickle=True"):
            sliceproof.prepare(folder, self.numbers, self.out)
        self.check(folder, self.numbers, self.numbers.numpy(), "prediction", layer(self.numbers), trust_pickle=True)
        torch.export.save(torch.export.export(layer, (self.numbers,), dynamic_shapes=({0: torch.export.Dim.DYNAMIC},)), folder / "layer.pt2")
        self.check(folder / "layer.pt2", self.numbers, self.numbers.numpy(), "prediction", layer(self.numbers), trust_pickle=True)
        torch.save(layer.state_dict(), folder / "weights.pt")
        with self.assertRaisesRegex(sliceproof.Refused, "weights and no module"):
            sliceproof.prepare(folder / "weights.pt", self.numbers, self.out, trust_pickle=True)


class Exports(unittest.TestCase):
    """What the exporter would lose."""

    def setUp(self) -> None:
        torch.manual_seed(0)
        self.random, self.folder = np.random.default_rng(0), Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.out = self.folder / "prepared.onnx"

    def drawn(self, module: Any, samples: list[Any], later: list[Any], **options: Any) -> unseen.Drawn:
        return unseen.Drawn("", module, samples, later, True, options, lambda request: module.eval()(*map(torch.tensor, request.values())).detach().numpy())

    def check(self, drawn: unseen.Drawn, marked: int) -> None:
        self.assertEqual(unseen.differences(drawn, unseen.prepare(drawn, self.folder)), ([], marked))

    def rows(self, count: int, *shape: int) -> list[Any]:
        return [{"amounts": np.float32(self.random.uniform(0.01, 1, (*shape, 2))), "kind": np.asarray(self.random.integers(0, 5, shape))} for _ in range(count)]

    def test_an_index_that_the_module_refuses_is_marked(self) -> None:
        for category in CATEGORIES:
            for bits in None, 16:
                with self.subTest(category, bits=bits):
                    later = [row | {"kind": np.array(kind)} for row, kind in zip(self.rows(3), (4, -1, 5), strict=True)]
                    self.check(self.drawn(Net(lambda x: x, category), self.rows(300), later, bits=bits), 1 if category == "an index" else 2)

    def test_a_step_is_the_modules_on_values_that_no_sample_has(self) -> None:
        for name, amounts, marked in [
            ("a cleaned logarithm", [0, 1], 0),
            ("a factor near 1", [0.1, 0.0999999], 0),
            ("a whole quotient", [1, 0.5], 0),
            ("a remainder", [1, 0.5], 0),
            ("a quotient of tensors", [1, 0.5], 1),
            ("heaviside", [np.nan, 1], 1),
            ("logit", [np.nan, 1], 1),
            ("an assertion", [-1, 1], 1),
        ]:
            with self.subTest(name):
                module = Net(functools.partial((STEPS | OTHER_STEPS)[name], c=0.1), "an index")
                self.check(self.drawn(module, self.rows(5), [self.rows(1)[0] | {"amounts": np.float32(amounts)}]), marked)

    def test_the_new_file_takes_a_batch(self) -> None:
        for bits in None, 16:
            with self.subTest(bits=bits):
                out, rows = unseen.prepare(self.drawn(Net(lambda x: x, "an embedding"), self.rows(300), [], bits=bits), self.folder), self.rows(5)
                batch = {name: np.stack([row[name] for row in rows]) for name in rows[0]}
                np.testing.assert_array_equal(session(out).run(None, batch)[0], *sliceproof.run(out, batch).values())

    def test_a_branch_that_a_try_hides_is_refused(self) -> None:
        with self.assertRaisesRegex(sliceproof.Refused, "inside a try"):
            unseen.prepare(self.drawn(Net(functools.partial(OTHER_STEPS["a hidden branch"], c=0), "an index"), self.rows(5), []), self.folder)

    def test_a_branch_on_the_length_is_refused_though_no_sample_shows_it(self) -> None:
        for name in "a cut", "a rule for one length", "a rule for multiples":
            with self.subTest(name), self.assertRaisesRegex(sliceproof.Refused, "something else at the length 1[23]"):
                module = Net(lambda x: x, "an index", lambda h, name=name: RULES[name](h, 12).amax(1))
                unseen.prepare(self.drawn(module, self.rows(5, 4), [], max_length=32), self.folder)

    def test_so_is_a_rule_for_one_line_whose_limit_no_sample_reaches(self) -> None:
        def in_place(x: Any) -> Any:
            (y := x.clone())[..., 1].div_(1024).clamp_(max=7).mul_(1024)
            return y

        for name, rule in {
            "a jump": lambda x: x + (x > 500),
            "a cap": lambda x: x.clamp(max=500),
            "a limit on a scaled value": lambda x: x + (x / 1000 > 7),
            "a limit on a product": lambda x: x + (x[..., :1] * x[..., 1:] / 300 > 900),
            "a table of limits": lambda x: torch.minimum(x, torch.tensor([700.0, 900.0])),
            "a change of a view": in_place,
            "a branch on a value": lambda x: x + 2 if x.max() / 1000 > 7 else x,
            "a hidden branch": lambda x: x * (hidden_branch(7 - x / 1000) / (7 - x / 1000)),
            "a number of the request's": lambda x: x + torch.sym_max(x.max().item() / 1000 - 7, 0.0),
            "an assertion": lambda x: (torch._assert_async((x / 1000 < 7).all()), x)[1],
        }.items():
            with self.subTest(name), self.assertRaisesRegex(sliceproof.Refused, "something else at the length 1 "):
                module = Net(lambda x, rule=rule: rule(x) if x.shape[1] == 1 else x, "an index", lambda h: h.mean(1))
                unseen.prepare(self.drawn(module, self.rows(5, 4), [], max_length=32), self.folder)

    def test_so_is_a_rule_that_pytorch_notes_no_guard_for(self) -> None:
        def step(x: Any, skipped: int) -> Any:
            return x + (x / 1000 > 7) if x[:, skipped:].squeeze(1).ndim == 2 else x

        for skipped in 0, 1, 5:
            with self.subTest(skipped), self.assertRaisesRegex(sliceproof.Refused, "something else at the length"):
                module = Net(functools.partial(step, skipped=skipped), "an index", lambda h: h.mean(1))
                unseen.prepare(self.drawn(module, self.rows(5, 8), [], max_length=32), self.folder)

    def test_a_shortcut_for_one_line_that_changes_no_value_is_taken(self) -> None:
        for name, pool in POOLS.items():
            with self.subTest(name):
                module = Net(torch.log1p, "an embedding", lambda h, name=name, pool=pool: pool(h) if h.shape[1] > 1 else h[:, 0] / 4 if name == "a sum" else h.squeeze(1))
                self.check(self.drawn(module, self.rows(5, 4), self.rows(3, 1), max_length=8), 0)

    def test_the_usual_transformers_are_taken_with_no_mark_at_the_length_1(self) -> None:
        for family, has_mask in *((family, True) for family in FAMILIES), ("Bert", False), ("GPT2", False), ("Llama", False):
            with self.subTest(family, has_mask=has_mask):
                config = getattr(transformers, f"{family}Config")(**SIZES | FAMILIES[family] | {"pad_token_id": 0}, use_cache=False)
                module = transformers.AutoModelForSequenceClassification.from_config(config).eval()
                notes = [{"input_ids": self.random.integers(3, WORDS, n)} | ({"attention_mask": np.ones(n, np.int64)} if has_mask else {}) for n in [1, 1, *range(2, 14)]]
                drawn = self.drawn(module, notes[2:], notes[:2], max_length=16, bits="auto", tolerance=0.05)
                drawn.answer = lambda request, module=module: module(**{name: torch.tensor(x) for name, x in request.items()}).logits.detach().numpy()
                self.check(drawn, 0)

    def test_floats_may_be_divided_by_a_whole_number(self) -> None:
        class Weeks(torch.nn.Module):
            def forward(self, days: Any) -> Any:
                return torch.cat([days[:, :1] // 7, days % 7], 1)

        samples, later = ([{"days": np.float32(days)} for days in rows] for rows in (self.random.uniform(0, 99, (5, 2)), [[14, 13.5], [0, -1]]))
        self.check(self.drawn(Weeks(), samples, later), 0)

    def test_a_mask_that_hides_every_token_has_the_modules_answer_in_floats(self) -> None:
        module = transformers.BertForSequenceClassification(TINY).eval()
        samples = [{"input_ids": self.random.integers(0, 9, 4), "attention_mask": np.int64([1, 1, 1, 0])} for _ in range(5)]
        drawn = self.drawn(module, samples, [samples[0] | {"attention_mask": np.zeros(4, np.int64)}])
        drawn.answer = lambda request: module(*map(torch.tensor, request.values())).logits.detach().numpy()
        self.check(drawn, 0)

    def test_it_is_marked_in_a_model_that_quantizing_keeps_in_floats(self) -> None:
        class Rounded(torch.nn.Module):
            def __init__(self) -> None:
                super().__init__()
                self.text = transformers.BertModel(TINY)

            def forward(self, input_ids: Any, attention_mask: Any) -> Any:
                return (self.text(input_ids, attention_mask).last_hidden_state * 4).round().sum(1)

        samples = [{"input_ids": self.random.integers(0, 9, 4), "attention_mask": np.int64(np.arange(4) <= i % 4)} for i in range(200)]
        self.check(self.drawn(Rounded(), samples, [samples[0] | {"attention_mask": np.zeros(4, np.int64)}], bits="auto"), 1)

    def test_all_samples_decide_an_inputs_type(self) -> None:
        samples = [{"amounts": np.array([[4, 1]]), "kind": np.array([1])}, {"amounts": np.array([[9.5, 20], [1, 2]]), "kind": np.array([3, 0])}]
        typed = [each | {"amounts": np.float32(each["amounts"])} for each in samples]
        drawn = self.drawn(Net(torch.log1p, "an embedding", lambda h: h.mean(1)), samples, typed, max_length=8)
        out, drawn.samples = unseen.prepare(drawn, self.folder), typed
        self.assertEqual(unseen.differences(drawn, out), ([], 0))

    def test_a_module_may_be_written_for_one_request(self) -> None:
        module = Pooled(lambda h: h[0].sum(0)[None])
        self.check(self.drawn(module, *([{"amounts": row["amounts"]} for row in self.rows(5, 3)] for _ in range(2))), 0)

    def test_a_frame_has_a_claims_lines_and_its_facts(self) -> None:
        class Claim(torch.nn.Module):
            def forward(self, lines: Any, facts: Any) -> Any:
                return lines.mean(1) * facts[:, :2] + facts[:, 2:]

        for lines in [[9.5, 20, 1], [4]], [[9.5, 2], [4, 1]]:  # In the second, the facts are the longest input.
            frame = pd.DataFrame({"billed": lines, "paid": [[1] * len(each) for each in lines], "age": [30, 41], "tenure": [2.0, 7.0], "limit": [1, 0]})
            sliceproof.prepare(Claim(), frame, self.out, max_length=8, columns={"lines": ["billed", "paid"], "facts": ["age", "tenure", "limit"]}, quiet=True)
            np.testing.assert_allclose(sliceproof.run(self.out, frame)["prediction"], [[np.mean(lines[0]) * 30 + 1, 3], [np.mean(lines[1]) * 41, 7]], 1e-6)


if __name__ == "__main__":
    unittest.main()
