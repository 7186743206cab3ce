"""Prepares transformers from Hugging Face for notes of any length, and holds them to the float ones: notes.py FOLDER [NAME...].

It prints the first table of docs/guides/pretrained.md. ROWS is the number of texts of each sort, of which every twentieth is a
long one. They are run in sliceproof's own arithmetic, which is what would be proved.
"""

import copy
import os
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import torch
import transformers

import sliceproof
from sliceproof._prepare.report import compare
from zoo import fortunes

MAX_LENGTH, ROWS = 512, int(os.environ.get("ROWS", "100"))


class Model(torch.nn.Module):
    def __init__(self, inner: Any, ending: Callable[..., Any], head: Any = None) -> None:
        super().__init__()
        self.inner, self.ending, self.head = inner.float(), ending, head or torch.nn.Identity()

    def forward(self, input_ids: Any) -> Any:
        return self.head(self.ending(self.inner, input_ids))


def mean(inner: Any, ids: Any) -> Any:
    return inner(ids).last_hidden_state.mean(1)


def embedding(name: str) -> Model:
    return Model(transformers.AutoModel.from_pretrained(name), lambda inner, ids: torch.nn.functional.normalize(mean(inner, ids)))


def classifier(name: str) -> Model:
    return Model(transformers.AutoModelForSequenceClassification.from_pretrained(name), lambda inner, ids: inner(ids).logits)


def next_token(name: str) -> Model:
    return Model(transformers.AutoModelForCausalLM.from_pretrained(name), lambda inner, ids: inner(ids, use_cache=False, logits_to_keep=1).logits[:, -1])


def own_head(name: str) -> Model:
    """Trains two layers to tell which file a sample is from."""
    torch.manual_seed(0)
    inner, tokenizer = transformers.AutoModel.from_pretrained(name), transformers.AutoTokenizer.from_pretrained(name)
    labelled = [(text, label) for label, file in enumerate(fortunes.TEXTS[""]) for text in fortunes.of_file(file)[:40]]
    with torch.no_grad():
        x = torch.cat([mean(inner, tokenizer(text, truncation=True, max_length=48, return_tensors="pt")["input_ids"]) for text, _ in labelled])
    head = torch.nn.Sequential(torch.nn.Linear(x.shape[1], 64), torch.nn.GELU(), torch.nn.Linear(64, len(fortunes.TEXTS[""])))
    optimizer = torch.optim.AdamW(head.parameters())
    for _ in range(200):
        optimizer.zero_grad()
        torch.nn.functional.cross_entropy(head(x), torch.tensor([label for _, label in labelled])).backward()
        optimizer.step()
    return Model(inner, mean, head)


MODELS = {
    "minilm": (embedding, "sentence-transformers/all-MiniLM-L6-v2"),
    "e5": (embedding, "intfloat/e5-small-v2"),
    "mpnet": (embedding, "sentence-transformers/all-mpnet-base-v2"),
    "reranker": (classifier, "cross-encoder/ms-marco-MiniLM-L6-v2"),
    "distilbert": (classifier, "distilbert/distilbert-base-uncased-finetuned-sst-2-english"),
    "bert": (own_head, "google-bert/bert-base-uncased"),
    "roberta": (own_head, "FacebookAI/roberta-base"),
    "gpt2": (next_token, "openai-community/gpt2"),
    "smollm2": (next_token, "HuggingFaceTB/SmolLM2-135M-Instruct"),
}


def notes(name: str, part: str) -> list[list[int]]:
    found = fortunes.texts(part, 40)
    joined = [" ".join(found[i : i + 1 + 8 * (i % 20 == 19)]) for i in range(ROWS)]
    return list(transformers.AutoTokenizer.from_pretrained(name)(joined, truncation=True, max_length=MAX_LENGTH)["input_ids"])


def holds(short: str, folder: Path) -> bool:
    make, name = MODELS[short]
    model, out = make(name).eval(), folder / f"{short}.prepared"
    sliceproof.prepare(model, {"input_ids": notes(name, "")}, out, bits="auto", max_length=MAX_LENGTH, quiet=True)
    is_near = True
    for part in ".like", ".unlike":
        rows = notes(name, part)
        with torch.no_grad():
            expected, halved = (np.concatenate([m(torch.tensor([row])).float().numpy() for row in rows]) for m in (model, copy.deepcopy(model).bfloat16()))
        proved = sliceproof.run(out, {"input_ids": rows})
        ours, theirs = compare(expected, proved["prediction"].reshape(expected.shape), None), compare(expected, halved, None)
        print(f"{short}{part}, {sum(map(len, rows))} tokens, {len(proved.marked)} marked: {ours}\n  in bfloat16: {theirs}", flush=True)
        is_near &= (ours.error_over_spread or 0) <= 0.01 and (ours.agreement or 0) >= (theirs.agreement or 0) and not proved.marked
    return is_near


if __name__ == "__main__":
    missed = [short for short in sys.argv[2:] or MODELS if not holds(short, Path(sys.argv[1]))]
    sys.exit(f"not near enough: {', '.join(missed)}" if missed else 0)
