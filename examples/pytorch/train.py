"""Trains a tabular transformer on a labelled CSV, exports it, and prepares it for proving.

Writes into OUT:
  float.onnx     the model as PyTorch exports it
  model.onnx     what sliceproof.prepare makes of that
  held-out.npz   the claims that it was not trained on
"""

import argparse
from pathlib import Path

import numpy as np
import pandas as pd
import torch
from torch import nn

import sliceproof

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("csv")
parser.add_argument("out", type=Path)
parser.add_argument("--label", default="FraudFound_P")
parser.add_argument("--drop", nargs="*", default=["PolicyNumber"])
parser.add_argument("--epochs", type=int, default=8)
args = parser.parse_args()

claims = pd.read_csv(args.csv, encoding="utf-8-sig", keep_default_na=False).drop(columns=args.drop)
claims = claims.sample(frac=1, random_state=0)
fraud = torch.tensor(claims.pop(args.label).to_numpy(np.float32))
numbers = torch.tensor(claims.select_dtypes("number").to_numpy(np.float32))
words = claims.select_dtypes(exclude="number")
categories = torch.tensor(np.stack([pd.factorize(words[name], sort=True)[0] for name in words], 1))
train, held_out = torch.arange(len(claims)).split(len(claims) * 4 // 5)[:2]


class Transformer(nn.Module):
    """Makes a token of each column, and reads the score from one more token (Gorishniy and others, 2021)."""

    def __init__(self, width=32):
        super().__init__()
        sizes = categories.max(0).values + 1
        self.register_buffer("offsets", sizes.cumsum(0) - sizes)
        self.register_buffer("mean", numbers[train].mean(0))
        self.register_buffer("deviation", numbers[train].std(0).clamp(min=1e-6))
        self.table = nn.Embedding(int(sizes.sum()), width)
        self.weight, self.bias = (nn.Parameter(torch.randn(numbers.shape[1], width) / 4) for _ in range(2))
        self.first = nn.Parameter(torch.zeros(1, 1, width))
        layer = nn.TransformerEncoderLayer(width, 4, 2 * width, activation="gelu", batch_first=True, norm_first=True)
        self.encoder = nn.TransformerEncoder(layer, 2, enable_nested_tensor=False)
        self.head = nn.Sequential(nn.LayerNorm(width), nn.Linear(width, 1), nn.Sigmoid())

    def forward(self, numbers, categories):
        scaled = ((numbers - self.mean) / self.deviation)[..., None] * self.weight + self.bias
        tokens = [self.first.expand(numbers.shape[0], -1, -1), scaled, self.table(categories + self.offsets)]
        return self.head(self.encoder(torch.cat(tokens, 1))[:, 0])


torch.manual_seed(0)
model = Transformer()
optimizer = torch.optim.AdamW(model.parameters(), 2e-3)
for _ in range(args.epochs):
    for rows in train[torch.randperm(len(train))].split(128):
        optimizer.zero_grad()
        nn.functional.binary_cross_entropy(model(numbers[rows], categories[rows])[:, 0], fraud[rows]).backward()
        optimizer.step()

args.out.mkdir(parents=True, exist_ok=True)
samples = {"numbers": numbers[held_out].numpy(), "categories": categories[held_out].numpy()}
np.savez(args.out / "held-out.npz", **samples)
torch.onnx.export(
    model.eval(),
    (numbers[:1], categories[:1]),
    args.out / "float.onnx",
    input_names=list(samples),
    output_names=["score"],
    verbose=False,
)

# The one step that is special to sliceproof.
sliceproof.prepare(args.out / "float.onnx", samples, args.out / "model.onnx", labels=fraud[held_out].numpy())
