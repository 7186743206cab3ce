"""Exports trained models from Hugging Face: export_trained.py FOLDER [NAME...].

Beside each NAME.onnx it writes the samples, NAME.npz, and two sets of requests: NAME.like.npz from other texts or pictures
of the same sort, and NAME.unlike.npz from German, Perl and drawings in ASCII, or from scans and micrographs.
The texts are those of fortunes.py. The pictures come with scikit-image.
"""

import sys
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import timm
import torch
import transformers
from fortunes import TEXTS, texts
from PIL import Image
from skimage import data
from sklearn.datasets import load_sample_image

ROWS, TOKENS = 256, 64
PICTURES = {
    "": ["astronaut", "coffee", "china.jpg", "camera", "brick", "hubble_deep_field"],
    ".like": ["chelsea", "rocket", "flower.jpg", "coins", "grass", "clock"],
    ".unlike": ["page", "text", "retina", "immunohistochemistry", "colorwheel", "checkerboard"],
}
Rows = Callable[[str], dict[str, Any]]


class Model(torch.nn.Module):
    def __init__(self, inner: Any, ending: Callable[..., Any]) -> None:
        super().__init__()
        self.inner, self.ending = inner.float(), ending

    def forward(self, *inputs: Any) -> Any:
        return self.ending(self.inner, *inputs)


def crops(part: str, mean: Any = (0.485, 0.456, 0.406), deviation: Any = (0.229, 0.224, 0.225)) -> dict[str, Any]:
    pictures = [load_sample_image(name) if "." in name else getattr(data, name)() for name in PICTURES[part]]
    random, rows = np.random.default_rng(0), []
    for i in range(ROWS):
        picture = Image.fromarray(pictures[i % len(pictures)]).convert("RGB")
        side = int(min(picture.size) * random.uniform(0.5, 1))
        x, y = (int(random.integers(0, n - side + 1)) for n in picture.size)
        rows.append(np.asarray(picture.crop((x, y, x + side, y + side)).resize((224, 224))))
    return {"pixels": ((np.stack(rows) / 255 - mean) / deviation).transpose(0, 3, 1, 2).astype(np.float32)}


def convolutional(name: str) -> tuple[Model, Rows]:
    return Model(timm.create_model(name, pretrained=True), lambda m, x: m(x)), crops


def picture_encoder(name: str) -> tuple[Model, Rows]:
    return Model(transformers.AutoModel.from_pretrained(name), lambda m, x: m(x).pooler_output), crops


def picture_classifier(name: str) -> tuple[Model, Rows]:
    return Model(transformers.AutoModelForImageClassification.from_pretrained(name), lambda m, x: m(x).logits), partial(crops, mean=0.5, deviation=0.5)


def next_tokens(m: Any, ids: Any) -> Any:
    return m(ids, use_cache=False).logits.argmax(-1)


def surprises(m: Any, ids: Any) -> Any:
    """Returns each token's negative log-likelihood, whose mean is the logarithm of the perplexity."""
    return torch.nn.functional.cross_entropy(m(ids, use_cache=False).logits[0, :-1], ids[0, 1:], reduction="none")[None]


def language(name: str, ending: Callable[..., Any] = next_tokens) -> tuple[Model, Rows]:
    def rows(part: str) -> dict[str, Any]:
        tokens = transformers.AutoTokenizer.from_pretrained(name)(texts(part, 150))["input_ids"]
        return {"input_ids": np.array([row[:TOKENS] for row in tokens if len(row) >= TOKENS][:ROWS])}

    return Model(transformers.AutoModelForCausalLM.from_pretrained(name), ending), rows


MODELS = {
    "resnet18": partial(convolutional, "resnet18.a1_in1k"),
    "resnet50": partial(convolutional, "resnet50.a1_in1k"),
    "dinov2": partial(picture_encoder, "facebook/dinov2-small"),
    "vit": partial(picture_classifier, "google/vit-base-patch16-224"),
    "distilgpt2": partial(language, "distilbert/distilgpt2"),
    "gpt2": partial(language, "openai-community/gpt2"),
    "gpt2-perplexity": partial(language, "openai-community/gpt2", surprises),
}

if __name__ == "__main__":
    for short in sys.argv[2:] or MODELS:
        model, rows_of = MODELS[short]()
        for suffix in TEXTS:
            np.savez(Path(sys.argv[1], f"{short}{suffix}.npz"), **(inputs := rows_of(suffix)))
        example = tuple(torch.tensor(x[:1]) for x in inputs.values())
        file = Path(sys.argv[1], f"{short}.onnx")
        torch.onnx.export(model.eval(), example, file, input_names=list(inputs), output_names=["out"], external_data=False, verbose=False)
