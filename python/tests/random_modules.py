"""Random PyTorch modules: of a table's row, of a claim's lines, and of a note with features. See unseen.py."""

from collections.abc import Callable
from typing import Any

import numpy as np
import torch
import transformers
from torch import nn
from torch.nn import functional as F

import cases
import unseen
from cases import Array, f32, random
from random_lengths import beside, pick, spoiled
from unseen import Drawn, Request

WORDS, LONGEST = 60, 24

# Each is a function of some amounts, and of a constant.
STEPS: dict[str, Callable[[Any, float], Any]] = {
    "nothing": lambda x, c: x / 50,
    "log1p": lambda x, c: torch.log1p(x.clamp(min=0)),
    "an epsilon": lambda x, c: torch.log(x.abs() + 1e-8),
    "a cleaned logarithm": lambda x, c: torch.nan_to_num(torch.log(x + 1e-9), nan=0.0, neginf=0.0).clamp(-30, 30),
    "a factor near 1": lambda x, c: (x * 1.000005 > c).float(),
    "over": lambda x, c: (x > c).float(),
    "at least": lambda x, c: (x >= c).float(),
    "a sentinel": lambda x, c: torch.where(x == c, -50.0, x) / 50,
    "a fill": lambda x, c: x.masked_fill(x < c, 0) / 50,
    "an imputer": lambda x, c: torch.where(x.isnan(), c, x) / 50,
    "a clamp": lambda x, c: x.clamp(max=c) / c,
    "a band": lambda x, c: torch.floor(x.clamp(0.0, 4 * c) / c),
    "a ceiling": lambda x, c: torch.ceil(x / c).clamp(-3, 9),
    "a whole quotient": lambda x, c: (x.clamp(0.0, 12 * c) // c),
    "a remainder": lambda x, c: x.clamp(0.0, 12 * c) % c / c,
    "a rounding": lambda x, c: torch.round(x / c).clamp(-5, 5),
    "a sign": lambda x, c: torch.sign(x - c),
    "a root": lambda x, c: x.abs().sqrt() / 5,
    "tanh": lambda x, c: torch.tanh(x / c),
    "softplus": lambda x, c: F.softplus(x / 50),
    "a square": lambda x, c: (x / 50) ** 2,
}
OTHER_STEPS: dict[str, Callable[[Any, float], Any]] = {
    "logit": lambda x, c: torch.logit(x / 100, 1e-3),
    "atan2": lambda x, c: torch.atan2(x, torch.full_like(x, c)),
    "heaviside": lambda x, c: torch.heaviside(x - c, torch.tensor(0.5)),
    "bucketize": lambda x, c: torch.bucketize(x, torch.tensor([0, c, 2 * c])).float(),
    "a cast": lambda x, c: (x / c).long().clamp(-9, 9).float(),
    "a fraction": lambda x, c: torch.frac(x / 8),
    "a quotient of tensors": lambda x, c: torch.div(x.clamp(0.0, 12 * c), torch.tensor(c), rounding_mode="floor"),
    "hardshrink": lambda x, c: F.hardshrink(x, c) / 50,
    "a threshold": lambda x, c: F.threshold(x, c, -9.0) / 50,
    "fmax": lambda x, c: torch.fmax(x, torch.tensor(c)) / 50,
    "xlogy": lambda x, c: torch.xlogy(x, x.abs()) / 200,
    "copysign": lambda x, c: torch.copysign(torch.ones_like(x), x - c),
    "isclose": lambda x, c: torch.isclose(x, torch.tensor(c)).float(),
    "an assertion": lambda x, c: (torch._assert_async((x >= 0).all()), x / 50)[1],
    "a hidden branch": lambda x, c: hidden_branch(x) / 50,
}
ACTIVATIONS = [nn.ReLU, nn.GELU, nn.Tanh, nn.SiLU, nn.ELU, nn.LeakyReLU, nn.Softplus, nn.Hardswish, nn.Sigmoid]
CATEGORIES: dict[str, Callable[[Any, Any], Any]] = {
    "an embedding": lambda table, i: table(i),
    "one-hot": lambda table, i: F.one_hot(i, 5).float() @ table.weight,
    "an index": lambda table, i: table.weight[i],
    "index_select": lambda table, i: table.weight.index_select(0, i.flatten()).reshape(*i.shape, 3),
}
POOLS: dict[str, Callable[[Any], Any]] = {
    "a mean": lambda h: h.mean(1),
    "a sum": lambda h: h.sum(1) / 4,
    "a maximum": lambda h: h.amax(1),
    "the first": lambda h: h[:, 0],
    "attention": lambda h: (h * h[..., :1].softmax(1)).sum(1),
}
RULES: dict[str, Callable[[Any, int], Any]] = {
    "a cut": lambda h, n: h[:, :n] if h.shape[1] > n else h,
    "a cut with no branch": lambda h, n: h[:, :n],
    "a rule for one length": lambda h, n: h * (h > 0.5) if h.shape[1] == n else h,
    "a rule for one position": lambda h, n: h.clamp(max=0.3) if h.shape[1] == 1 else h,
    "a rule for multiples": lambda h, n: h.flip(1) if h.shape[1] % n == 0 else h,
    "a mask": lambda h, n: h.masked_fill(torch.arange(h.shape[1])[:, None] >= n, 0),
    "the last few": lambda h, n: h[:, -n:],
}
SIZES = {"vocab_size": WORDS, "hidden_size": 32, "num_hidden_layers": 1, "num_attention_heads": 2, "intermediate_size": 64, "initializer_range": 0.1}
FAMILIES = {
    "Bert": {},
    "Roberta": {},
    "DistilBert": {"hidden_dim": 64},
    "GPT2": {},
    "Llama": {},
    "Mistral": {"sliding_window": 6, "num_key_value_heads": 1},
    "ModernBert": {"local_attention": 6, "pad_token_id": 0, "num_hidden_layers": 2},
}
HEADS: dict[str, Callable[[Any, Any, Any], Any]] = {name: lambda h, ids, mask, pool=pool: pool(h) for name, pool in POOLS.items() if name != "attention"} | {
    "the last": lambda h, ids, mask: h[:, -1],
    "the second": lambda h, ids, mask: h[:, 1],
    "the last but one": lambda h, ids, mask: h[:, -2],
    "a masked mean": lambda h, ids, mask: (h * mask[..., None]).sum(1) / mask.sum(1, keepdim=True).clamp(min=1),
    "before the first pad": lambda h, ids, mask: h[torch.arange(len(h)), (ids == 0).int().argmax(-1) - 1],
    "two before the first pad": lambda h, ids, mask: h[torch.arange(len(h)), (ids == 0).int().argmax(-1) - 2],
}


def hidden_branch(x: Any) -> Any:
    try:
        return -x if x.min() < 0 else x
    except Exception:  # noqa: BLE001 That is the fault to show.
        return x


class Net(nn.Module):
    """Reads amounts and a category, in a row or in each line."""

    def __init__(self, step: Callable[[Any], Any], category: str, pool: Callable[[Any], Any] | None = None) -> None:
        super().__init__()
        self.step, self.category, self.pool, self.table = step, CATEGORIES[category], pool, nn.Embedding(5, 3)
        norm = pick([nn.Identity(), nn.LayerNorm(8), nn.Dropout(), *[nn.BatchNorm1d(8)] * (pool is None)])
        self.each, self.top = nn.Sequential(nn.Linear(5, 8), norm, pick(ACTIVATIONS)()), nn.Sequential(nn.Linear(8, 2), pick([nn.Identity(), nn.Sigmoid(), nn.Softmax(1)]))

    def forward(self, amounts: Any, kind: Any) -> Any:
        h = self.each(torch.cat([self.step(amounts), self.category(self.table, kind)], -1))
        return self.top(self.pool(h) if self.pool else h)


class Reader(nn.Module):
    def __init__(self, family: str, head: Callable[[Any, Any, Any], Any], step: Callable[[Any], Any]) -> None:
        super().__init__()
        self.text = transformers.AutoModel.from_config(getattr(transformers, f"{family}Config")(**SIZES | FAMILIES[family], use_cache=False))
        self.head, self.step, self.top, self.facts = head, step, nn.Linear(32, 2), nn.Linear(2, 2)

    def forward(self, input_ids: Any, attention_mask: Any, amounts: Any) -> Any:
        h = self.text(input_ids, attention_mask=attention_mask).last_hidden_state
        return self.top(self.head(h, input_ids, attention_mask)) + self.facts(self.step(amounts))


def draw(seed: int) -> Drawn:
    cases.reseed(seed)
    torch.manual_seed(seed)
    torch.set_num_threads(1)
    transformers.logging.set_verbosity_error()
    sort, c, category, has_rule = ["row", "row", "lines", "lines", "note"][seed % 5], pick([0.1, 0.7, 20.0, 65.0]), pick(CATEGORIES), random.random() < 0.25
    name, rule, late = pick(STEPS if random.random() < 0.75 else OTHER_STEPS), pick(RULES) if has_rule and sort != "row" else "", int(random.integers(3, LONGEST))
    pool, family = pick(HEADS if sort == "note" else POOLS), pick(FAMILIES)
    pool = "a mean" if rule and pool == "a masked mean" else pool  # A rule may cut the tokens, and not their mask.

    def step(x: Any) -> Any:
        return (STEPS | OTHER_STEPS)[name](x, c)

    def ruled(h: Any) -> Any:
        return RULES[rule](h, late) if rule else h

    def request(n: int) -> Request:
        shape = (n,) if sort == "lines" else ()
        amounts = f32((c * random.lognormal(0, 1, (*shape, 2))).round(3))
        if sort == "note":
            return {"input_ids": random.integers(3, WORDS, n), "attention_mask": np.ones(n, np.int64), "amounts": amounts}
        return {"amounts": amounts, "kind": np.asarray(random.integers(0, 5, shape))}

    def answer(given: Request) -> Array:
        with torch.no_grad():
            return module.eval()(*map(torch.tensor, given.values())).numpy()

    if sort == "note":
        module: nn.Module = Reader(family, lambda h, *rest: HEADS[pool](ruled(h), *rest), step)
    else:
        module = Net(step, category, (lambda h: POOLS[pool](ruled(h))) if sort == "lines" else None)
    odd = {"amounts": [0, -0.0, -1, 1e-9, 1e3, *beside(c), *(f32(round(k * c, 3)) for k in range(2, 11))], "kind": [-1, 4, 5, -5], "input_ids": [0, 1, 2], "attention_mask": [0, 1, 1]}
    later = [request(n) for n in (1, 1, 1, 2, late, late + 1, LONGEST - 1, LONGEST, *random.integers(1, LONGEST + 1, 52))]
    later = [each | {key: spoiled(each[key], odd[key]) for key in ("amounts", pick(each))} for each in later]
    later += [each | {"amounts": spoiled(each["amounts"], [np.nan])} for each in later[:9]]
    samples = [request(n) for n in random.integers(3, 12, pick([12, 40] if sort == "note" else [2, 5, 30]))]
    options = {"row": {}, "lines": {"max_length": LONGEST}, "note": {"max_length": LONGEST, "bits": "auto"}}[sort]
    story = f"{sort}: {name} {c}, {family if sort == 'note' else category}" + f", {rule} {late}, {pool}" * (sort != "row")
    return Drawn(story, module, samples, later, name in STEPS and not rule, options, answer)


if __name__ == "__main__":
    unseen.main(draw)
