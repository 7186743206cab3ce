"""Random ONNX files whose requests vary in length: models of a claim's lines in floats, and transformers with features. See unseen.py."""

from typing import Any

import numpy as np
import onnx

import cases
import unseen
from cases import Array, f32, model, normal, random
from test_scaled import HEADS, LONGEST, WIDTH, WORDS, encoder
from unseen import Drawn, Request

COMPARISONS = ["Greater", "GreaterOrEqual", "Less", "LessOrEqual", "Equal"]
PLACES = "shape = Shape<start = 1>(units) n = Squeeze(shape) at = Range(zero, n, step)"

# Each makes x of a line's amount and units. CMP is a comparison, and the constants are edge, of an amount, and late, of a position.
OF_A_LINE = {
    "the amount": "x = Identity(amounts)",
    "a unit price": "x = Div(amounts, units)",
    "a product": "x = Mul(amounts, units)",
    "a logarithm": "a = Abs(amounts) b = Add(a, tiny) x = Log(b)",
    "a threshold": "a = CMP(amounts, edge) x = Cast<to = 1>(a)",
    "an excess": "a = CMP(amounts, edge) x = Where(a, units, amounts)",
    "a band": "a = Div(amounts, edge) x = Floor(a)",
    "an imputed amount": "a = IsNaN(amounts) x = Where(a, edge, amounts)",
    "a kind's rate": "a = Gather(rates, kinds) x = Mul(a, amounts)",
    "a share of the total": "a = ReduceSum(units, one) x = Div(amounts, a)",
    "a distance from the mean": "a = ReduceMean(amounts, one) b = Sub(amounts, a) x = Abs(b)",
    "a layer": "a = Unsqueeze(amounts, two) b = MatMul(a, up) c = Tanh(b) d = MatMul(c, down) x = Squeeze(d, two)",
}
BY_POSITION = {
    "a mask of late lines": f"{PLACES} i = Less(at, late) z = Where(i, x, low)",
    "no weight for late lines": f"{PLACES} i = Less(at, late) j = Cast<to = 1>(i) z = Mul(x, j)",
    "a late decay": f"{PLACES} i = Max(at, late) j = Div(late, i) k = Cast<to = 1>(j) z = Mul(x, k)",
    "late lines read again": f"{PLACES} i = Mod(at, late) z = Gather<axis = 1>(x, i)",
    "late lines cut off": "i = Unsqueeze(late, zeros) z = Slice(x, zeros, i, one)",
    "a triangle": "z = Trilu<upper = 0>(x, late)",
    "a term for long claims": f"{PLACES} i = CMP(n, late) j = Cast<to = 1>(i) z = Add(x, j)",
}
POOLS = {
    "a sum": "y = ReduceSum(z, one)",
    "a mean": "y = ReduceMean(z, one)",
    "a maximum": "y = ReduceMax(z, one)",
    "a minimum": "y = ReduceMin(z, one)",
    "the first": "y = Gather<axis = 1>(z, zeros)",
    "a softmax": "p = Softmax(units) q = Mul(p, z) y = ReduceSum(q, one)",
    "a weighted mean": "p = Mul(z, units) q = ReduceSum(p, one) r = ReduceSum(units, one) y = Div(q, r)",
}

# Each makes the term o of a transformer's score. The features are facts, an age and a count, and money, two amounts.
AGE, AMOUNT = "age = Slice(facts, zero, one, one)", "amount = Slice(money, zero, one, one)"
UNKNOWN = "o1 = Equal(ids, word) o2 = Cast<to = 1>(o1) o3 = ReduceSum(o2, one)"
MARKER = "o1 = Equal(ids, word) o2 = Cast<to = 7>(o1) o3 = ArgMax<axis = 1, keepdims = 0>(o2) o4 = ReduceMax<keepdims = 0>(o2, one)"
SCORE = "o1 = Gather<axis = 1>(h, first) o2 = MatMul(o1, query)"
TERMS = {
    "an age's threshold": f"{AGE} o1 = CMP(age, years) o = Cast<to = 1>(o1)",
    "an age's band": f"{AGE} o1 = Cast<to = 1>(age) o2 = Cast<to = 1>(years) o3 = Div(o1, o2) o = Ceil(o3)",
    "an age's decade": f"{AGE} o1 = Div(age, years) o = Cast<to = 1>(o1)",
    "an amount's threshold": f"{AMOUNT} o1 = CMP(amount, edge) o = Cast<to = 1>(o1)",
    "a sentinel": f"{AMOUNT} o1 = Equal(amount, sentinel) o2 = Where(o1, edge, amount) o = Div(o2, large)",
    "a logarithm": f"{AMOUNT} o1 = Relu(amount) o2 = Add(o1, unit) o3 = Log(o2) o = Mul(o3, quarter)",
    "a root": f"{AMOUNT} o1 = Abs(amount) o2 = Sqrt(o1) o3 = Min(o2, edge) o = Tanh(o3)",
    "an imputed amount": f"{AMOUNT} o1 = IsNaN(amount) o2 = Where(o1, edge, amount) o = Div(o2, large)",
    "two rules": f"{AGE} {AMOUNT} o1 = CMP(age, years) o2 = Greater(amount, edge) o3 = Or(o1, o2) o = Cast<to = 1>(o3)",
    "a threshold for each column": "o1 = CMP(money, edges) o2 = Cast<to = 1>(o1) o = MatMul(o2, pair)",
    "scaled amounts": "o1 = Mul(money, scales) o2 = Relu(o1) o = MatMul(o2, pair)",
    "a threshold after a scaler": "o1 = Mul(money, scales) o2 = Greater(o1, quarter) o3 = Cast<to = 1>(o2) o = MatMul(o3, pair)",
    "an amount over another": f"{AMOUNT} o1 = Slice(money, one, two, one) o2 = Sub(amount, o1) o3 = Greater(o2, edge) o = Cast<to = 1>(o3)",
    "a soft threshold": f"{AMOUNT} o1 = Slice(money, one, two, one) o2 = Sub(amount, o1) o = Sigmoid(o2)",
    "a share of words": f"{UNKNOWN} o4 = Less(last, ids) o5 = Cast<to = 1>(o4) o6 = ReduceSum(o5, one) o7 = Div(o3, o6) o8 = CMP(o7, share) o = Cast<to = 1>(o8)",
    "a count's band": f"{UNKNOWN} o4 = Mul(o3, share) o5 = Mul(o4, ten) o = Floor(o5)",
    "the word after a marker": f"{MARKER} o5 = Add(o3, o4) o6 = Gather<axis = 1>(ids, o5) o = Gather(worth, o6)",
    "the state before a marker": f"{MARKER} o5 = Sub(o3, one) o6 = Unsqueeze(o5, one) o7 = Concat<axis = 1>(row, o6) o8 = GatherND(h, o7) o = MatMul(o8, query)",
    "a place's worth": f"{MARKER} o5 = Sub(o3, one) o6 = Slice(worth, zero, count) o7 = Gather(o6, o5) o = Unsqueeze(o7, one)",
    "a threshold of the text": f"{SCORE} o3 = Greater(o2, quarter) o = Cast<to = 1>(o3)",
    "a word's class": "o1 = Gather(classes, ids) o2 = CMP(o1, three) o3 = Cast<to = 1>(o2) o4 = ReduceSum<keepdims = 0>(o3, one) o5 = MatMul(o4, pair) o = Mul(o5, quarter)",
}
OTHER_TERMS = {
    "weights where a state is positive": "o1 = Equal(ids, word) o2 = Cast<to = 1>(o1) o3 = Unsqueeze(o2, two) o4 = Add(o3, unit) o5 = Greater(h, nothing) "
    "o6 = Where(o5, o4, nothing) o7 = ReduceSum<keepdims = 0>(o6, one) o = MatMul(o7, query)",
    "a count of positive states": "o1 = MatMul(h, query) o2 = Greater(o1, nothing) o3 = Cast<to = 1>(o2) o = ReduceMax<keepdims = 0>(o3, one)",
    "a whole quotient of counts": f"{UNKNOWN} o4 = Cast<to = 7>(o3) o5 = Equal(o4, one) o6 = Cast<to = 7>(o5) o7 = Sub(one, o6) o8 = Div(two, o7) o9 = Less(o8, three) o = Cast<to = 1>(o9)",
    "a late token": "o1 = Gather<axis = 1>(h, twelve) o = MatMul(o1, query)",
    "a ratio of amounts": f"{AMOUNT} o1 = Slice(money, one, two, one) o2 = Div(amount, o1) o = Tanh(o2)",
    "a rounded score": f"{SCORE} o3 = Mul(o2, ten) o = Round(o3)",
}


def pick(choices: Any) -> Any:
    return list(choices)[random.integers(len(choices))]


def beside(c: float) -> list[Any]:
    return [c, np.nextafter(f32(c), f32(-np.inf)), np.nextafter(f32(c), f32(np.inf))]


def spoiled(x: Array, values: list[Any]) -> Array:
    """Puts some of the values in the place of none, one or most of x's."""
    return np.where(random.random(x.shape) < pick([0, 1 / x.size, 0.7]), random.choice(values, x.shape), x).astype(x.dtype)


def lines() -> Drawn:
    longest, edge, has_rule = pick([6, 40, 150, 260]), pick([0.1, 2.5, 50.0, 101.0, 103.0]), random.random() < 0.25
    late, line, rule, pool = int(random.integers(longest // 2, longest)), pick(OF_A_LINE), pick(BY_POSITION) if has_rule else "", pick(POOLS)
    text = f"{OF_A_LINE[line]} {BY_POSITION.get(rule, 'z = Identity(x)')} {POOLS[pool]}".replace("CMP", comparison := pick(COMPARISONS))
    constants = {"edge": edge, "late": late, "tiny": 1e-8, "low": -1e9, "zero": 0, "step": 1, "zeros": [0], "one": [1], "two": [2]}
    constants |= {"rates": normal(7), "up": normal(1, 4) / 30, "down": normal(4, 1)}
    used = {name: c for name, c in constants.items() if f"{name})" in text or f"{name}," in text}
    graph = model(f"(float[N, L] amounts, float[N, L] units, int64[N, L] kinds) => (float[N, 1] y) {{ {text} }}", **used)

    def claim(n: int) -> Request:
        return {"amounts": f32(random.lognormal(3, 1, n).round(2)), "units": f32(random.integers(1, 5, n)), "kinds": random.integers(0, 7, n)}

    later = [claim(n) for n in (1, 2, late - 1, late, late + 1, longest, *random.integers(1, longest + 1, 18))]
    odd = {"amounts": [0, -0.0, -3, 1e4, *beside(edge), *[np.nan] * (line == "an imputed amount")], "units": [0, -0.0, 0.5, -1], "kinds": [-1, 6]}
    later = [request | {name: spoiled(request[name], odd[name]) for name in ("amounts", pick(odd))} for request in later]
    samples = [claim(n) for n in random.integers(1, 7, pick([2, 5, 30]))]
    return Drawn(f"lines: {line}, {comparison} {edge}, {rule} {late}, {pool}", graph, samples, later, not has_rule, {"max_length": longest})


def transformer(term: str, head: str = "the first token", ending: str = "Identity", comparison: str = "Greater", product: str = "MatMul", **changed: Any) -> onnx.ModelProto:
    """Adds a term to the first of a head's three scores."""
    is_label = ending == "ArgMax"
    ending = "y = ArgMax<axis = 1, keepdims = 0>(scores)" if is_label else f"y = {ending}(scores)"
    text = f"{HEADS[head].replace('y = ', 'text = ')} {(TERMS | OTHER_TERMS).get(term, term)} points = {product}(o, worths) scores = Add(text, points) {ending}"
    graph = encoder(text.replace("CMP", comparison), "int64[N] y" if is_label else "float[N, 3] y", more=", int64[N, 2] facts, float[N, 2] money")
    constants = {"years": 65, "edge": f32(1000), "sentinel": f32(-999), "large": f32(3000), "share": f32(0.1), "word": [3], "ten": f32(10), "nothing": f32(0)}
    constants |= {"edges": f32([100, 2500.5]), "scales": f32([1 / 3000, 1 / 2000]), "pair": f32([[1], [-0.7]]), "worths": f32([[2, 0, 0]]), "row": [[0]]}
    constants |= {"worth": normal(WORDS), "classes": random.integers(0, 6, (WORDS, 2)), "three": 3, "twelve": 12}
    graph.graph.initializer.extend(onnx.numpy_helper.from_array(np.asarray(c), name) for name, c in (constants | changed).items())
    return graph


def note(n: int, least_word: int = 4) -> Request:
    facts, money = np.array([random.integers(18, 90), random.integers(5)]), f32(random.lognormal(7.5, 1, 2).round(2))
    return {"ids": random.integers(least_word, WORDS, n), "mask": np.ones(n, np.int64), "facts": facts, "money": money}


def text() -> Drawn:
    term, head = pick(TERMS if (is_listed := random.random() < 0.85) else OTHER_TERMS), pick(list(HEADS)[:-3])
    ending = pick(["Identity"] * 4 + ["ArgMax", "Sigmoid", "Softmax"])
    years, edge, share, comparison = pick([10, 21, 65, 70]), pick([0.0, 0.1, 1000.0, 2500.5]), pick([0.1, 0.15, 0.2, 0.3, 0.7]), pick(COMPARISONS)
    graph = transformer(term, head, ending, comparison, pick(["Mul", "MatMul"]), years=years, edge=f32(edge), share=f32(share))
    if is_faint := random.random() < 0.1:  # The first words have decayed, and nothing is added to them.
        (table,) = (t for t in graph.graph.initializer if t.name == "table")
        table.CopyFrom(onnx.numpy_helper.from_array(normal(WORDS, WIDTH) * f32([1e-6, 3e-5, 1e-4, 1e-3] + [1] * (WORDS - 4))[:, None], "table"))
        next(node for node in graph.graph.node if node.output == ["x"]).input[0] = "words"
    later = []
    for n in (1, 2, 10, 10, 10, LONGEST - 1, LONGEST, LONGEST, *random.integers(1, LONGEST + 1, 52)):
        request = note(n, 0)
        request["ids"][random.permutation(n)[: pick([0, 1, 2, 3, 7])]] = 3
        odd = {"facts": [0, years - 1, years, years + 1, 2 * years], "money": [0, 1, 3.5, -999, 100, 2500.5, *beside(edge), *[np.nan] * ("imputed" in term)]}
        later.append(request | {name: spoiled(request[name], values) for name, values in (odd | {"mask": [0, 1, 1]}).items()})
    samples = [note(n) for n in random.integers(13 if "late" in term else 3, LONGEST + 1, pick([12, 40]))]
    story = f"text: {head}, {term}, {comparison} {years} {edge} {share}, {ending}" + ", faint words" * is_faint
    return Drawn(story, graph, samples, later, is_listed, {"bits": "auto", "max_length": LONGEST})


def draw(seed: int) -> Drawn:
    cases.reseed(seed)
    return text() if seed % 2 else lines()


if __name__ == "__main__":
    unseen.main(draw)
