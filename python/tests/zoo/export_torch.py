"""Exports float models with both of PyTorch's exporters: export_torch.py FOLDER [--all].

Each becomes NAME-EXPORTER.onnx, with samples in NAME-EXPORTER.npz. The weights are random.
"""

import sys
from pathlib import Path

import numpy as np
import onnx
import torch
import transformers
from torch import nn
from torch.nn import functional as F

ROWS = 64


def numbers(*shape):
    return torch.randn(ROWS, *shape)


def ids(limit, *shape):
    return torch.randint(0, limit, (ROWS, *shape))


def text(vocabulary, tokens):
    mask = (torch.arange(tokens) < torch.randint(3, tokens + 1, (ROWS, 1))).long()
    return {"input_ids": torch.randint(2, vocabulary, (ROWS, tokens)) * mask, "attention_mask": mask}


class Model(nn.Module):
    """A function of some layers and the inputs."""

    def __init__(self, function, **layers):
        super().__init__()
        self.function = function
        for name, layer in layers.items():
            setattr(self, name, layer)

    def forward(self, *inputs):
        return self.function(self, *inputs)


def encoder(width, **options):
    layer = nn.TransformerEncoderLayer(width, 4, 2 * width, batch_first=True, **options)
    return nn.TransformerEncoder(layer, 2, enable_nested_tensor=False)


def parameter(*shape):
    return nn.Parameter(torch.randn(*shape))


def mlp():
    layers = [nn.Linear(12, 32), nn.BatchNorm1d(32), nn.ReLU(), nn.Linear(32, 32), nn.LayerNorm(32), nn.GELU()]
    layers += [nn.Linear(32, 16), nn.SiLU(), nn.Linear(16, 16), nn.GLU(), nn.PReLU(8), nn.Linear(8, 1), nn.Sigmoid()]
    return nn.Sequential(*layers), {"x": numbers(12)}


def ft_transformer():
    def run(m, x, categories):
        tokens = [m.first.expand(x.shape[0], -1, -1), x[..., None] * m.weight + m.bias, m.table(categories + m.offsets)]
        return m.head(F.relu(m.norm(m.encoder(torch.cat(tokens, 1))[:, 0])))

    model = Model(
        run,
        first=parameter(1, 1, 16),
        weight=parameter(5, 16),
        bias=parameter(5, 16),
        table=nn.Embedding(21, 16),
        offsets=torch.tensor([0, 7, 14]),
        encoder=encoder(16, norm_first=True, activation="gelu"),
        norm=nn.LayerNorm(16),
        head=nn.Linear(16, 1),
    )
    return model, {"x": numbers(5), "categories": ids(7, 3)}


def padded_encoder():
    def run(m, tokens):
        padding = tokens == 0
        x = m.encoder(m.table(tokens) + m.positions, src_key_padding_mask=padding)
        kept = (~padding).unsqueeze(-1).float()
        return m.head((x * kept).sum(1) / kept.sum(1).clamp(min=1)).softmax(-1)

    model = Model(
        run, table=nn.Embedding(300, 16), positions=parameter(10, 16), encoder=encoder(16), head=nn.Linear(16, 3)
    )
    return model, {"tokens": text(300, 10)["input_ids"]}


def einsum_attention():
    def run(m, x):
        q, k, v = (t.unflatten(-1, (2, 8)).transpose(1, 2) for t in m.qkv(m.norm(x)).chunk(3, -1))
        scores = torch.einsum("bhid,bhjd->bhij", q * 8**-0.5, k).masked_fill(
            torch.ones(6, 6).triu(1) > 0, float("-inf")
        )
        x = x + torch.einsum("bhij,bhjd->bihd", scores.softmax(-1), v).flatten(2)
        value, gate = m.gated(x).chunk(2, -1)
        return F.normalize((value * F.gelu(gate, approximate="tanh")).amax(1))

    return Model(run, norm=nn.RMSNorm(16), qkv=nn.Linear(16, 48), gated=nn.Linear(16, 16)), {"x": numbers(6, 16)}


def deep_fm():
    def run(m, fields, x):
        e = m.table(fields) * 0.3
        pairs = 0.5 * (e.sum(1) ** 2 - (e**2).sum(1)).sum(1, keepdim=True)
        deep = first = torch.cat([e.flatten(1), x], 1)
        deep = first * m.cross(deep) + deep
        return torch.sigmoid(m.single(fields).sum(1) + pairs + m.deep(deep))

    deep = nn.Sequential(nn.Linear(35, 16), nn.ReLU(), nn.Linear(16, 1))
    model = Model(run, table=nn.Embedding(400, 8), single=nn.Embedding(400, 1), cross=nn.Linear(35, 35), deep=deep)
    return model, {"fields": ids(400, 4), "x": numbers(3)}


def dlrm():
    def run(m, x, user, item):
        vectors = torch.stack([m.bottom(x).relu(), m.users(user), m.items(item)], 1)
        pairs = torch.bmm(vectors, vectors.transpose(1, 2))[:, [1, 2, 2], [0, 0, 1]]
        return m.top(torch.cat([vectors[:, 0], pairs], 1)).sigmoid().squeeze(1), (vectors[:, 1] * vectors[:, 2]).sum(1)

    model = Model(
        run, bottom=nn.Linear(4, 8), users=nn.Embedding(500, 8), items=nn.Embedding(200, 8), top=nn.Linear(11, 1)
    )
    return model, {"x": numbers(4), "user": ids(500), "item": ids(200)}


def lstm():
    model = Model(
        lambda m, x: m.head(m.cells(x)[0][:, -1]),
        head=nn.Linear(16, 2),
        cells=nn.LSTM(5, 8, 2, batch_first=True, bidirectional=True),
    )
    return model, {"x": numbers(6, 5)}


def gru():
    model = Model(
        lambda m, tokens: m.head(m.cells(m.table(tokens))[1][-1]).log_softmax(-1),
        table=nn.Embedding(50, 6),
        cells=nn.GRU(6, 12, batch_first=True),
        head=nn.Linear(12, 3),
    )
    return model, {"tokens": ids(50, 8)}


def cnn():
    def run(m, x):
        x = F.max_pool2d(m.stem(x), 2)
        x = F.relu(x + m.block(x))
        x = x * m.gate(x.mean((2, 3), keepdim=True)).sigmoid()
        return m.head(F.adaptive_avg_pool2d(F.avg_pool2d(x, 2), 1).flatten(1))

    stem = nn.Sequential(nn.Conv2d(3, 8, 3, padding=1), nn.BatchNorm2d(8), nn.ReLU6())
    block = nn.Sequential(
        nn.Conv2d(8, 8, 3, padding=1, groups=8), nn.GroupNorm(2, 8), nn.Hardswish(), nn.Conv2d(8, 8, 1)
    )
    return Model(run, stem=stem, block=block, gate=nn.Conv2d(8, 8, 1), head=nn.Linear(8, 4)), {"x": numbers(3, 12, 12).round()}


def published(name, output, **sizes):
    """A small model of an architecture from the transformers library."""
    kind = getattr(transformers, name)
    sizes = (
        dict(vocab_size=200, hidden_size=16, num_hidden_layers=2, num_attention_heads=2, initializer_range=0.15) | sizes
    )
    inner = kind(kind.config_class(**sizes, use_cache=False))
    model = Model(lambda m, tokens, mask: output(m.inner(input_ids=tokens, attention_mask=mask)), inner=inner)
    return model, text(200, 12)


def bert():
    return published(
        "BertForSequenceClassification", lambda y: y.logits, intermediate_size=64, max_position_embeddings=16
    )


def distilbert():
    return published("DistilBertModel", lambda y: y.last_hidden_state, hidden_dim=64, max_position_embeddings=16)


def roberta():
    return published(
        "RobertaForSequenceClassification", lambda y: y.logits, intermediate_size=64, max_position_embeddings=16
    )


def gpt2():
    return published("GPT2LMHeadModel", lambda y: y.logits.argmax(-1), n_positions=16)


def gpt2_classifier():
    return published("GPT2ForSequenceClassification", lambda y: y.logits, n_positions=16, pad_token_id=0)


def llama():
    return published("LlamaForCausalLM", lambda y: y.logits[:, -1], intermediate_size=48, num_key_value_heads=1)


def vit():
    config = transformers.ViTConfig(
        hidden_size=16,
        num_hidden_layers=1,
        num_attention_heads=2,
        intermediate_size=32,
        image_size=12,
        patch_size=4,
        initializer_range=0.2,
    )
    model = Model(lambda m, x: m.inner(x).logits, inner=transformers.ViTForImageClassification(config))
    return model, {"pixels": numbers(3, 12, 12).round()}


# Each model, and the exporter whose file is checked in.
MODELS = {
    mlp: "script14", ft_transformer: "dynamo", padded_encoder: "script17", einsum_attention: "dynamo", deep_fm: "dynamo",
    dlrm: "script17", lstm: "script14", gru: "dynamo", cnn: "dynamo", bert: "dynamo", distilbert: None, roberta: "script14",
    gpt2: "dynamo", gpt2_classifier: "script17", llama: "dynamo", vit: "script17",
}  # fmt: skip


def export(model, samples, path, exporter):
    """The exporter is "dynamo", or "script" and an opset."""
    if exporter == "dynamo":
        batch = tuple({0: torch.export.Dim.DYNAMIC} for _ in samples)
        options = {
            "dynamic_shapes": (batch,) if isinstance(model, Model) else batch,
            "external_data": False,
            "verbose": False,
        }
    else:
        options = {
            "dynamo": False,
            "opset_version": int(exporter[6:]),
            "dynamic_axes": {name: {0: "batch"} for name in samples},
        }
    torch.onnx.export(model.eval(), tuple(x[:2] for x in samples.values()), path, input_names=list(samples), **options)
    np.savez_compressed(path.with_suffix(".npz"), **{name: x.numpy() for name, x in samples.items()})
    # The exporters note where in the source each node came from, which is most of a small file.
    file = onnx.load(path)
    for part in [file, file.graph, *file.graph.node, *file.graph.input, *file.graph.output, *file.graph.value_info, *file.graph.initializer]:
        part.ClearField("metadata_props")
        part.ClearField("doc_string")
    onnx.save(file, path)


if __name__ == "__main__":
    for make, usual in MODELS.items():
        for exporter in ["dynamo", "script14", "script17"] if "--all" in sys.argv else [usual] * bool(usual):
            torch.manual_seed(0)
            if make is not einsum_attention or exporter == "dynamo":  # the older exporter has no RMSNorm
                model, samples = make()
                for p in model.parameters():  # gains and biases start as ones and zeros, which would test nothing
                    p.data += 0.1 * torch.randn_like(p) * (p.ndim == 1)
                export(model, samples, Path(sys.argv[1], f"{make.__name__}-{exporter}.onnx"), exporter)
