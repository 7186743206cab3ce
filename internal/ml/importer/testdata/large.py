"""Usage: large.py DIR [NAME...]

Exports well-known convolutional networks from PyTorch, with random weights, and quantizes them. Beside each NAME.onnx it
writes NAME.json, with eight requests and ONNX Runtime's outputs. It needs torch and onnxscript, which make test doesn't."""

import json
import logging
import sys
from pathlib import Path

import numpy as np
import onnxruntime as ort
import torch
from onnxruntime.quantization import QuantFormat, QuantType, quantize_static
from torch import nn

from zoo import Calibration


def unit(fan_in, channels, kernel, stride=1, groups=1, activation=nn.ReLU):
    return nn.Sequential(nn.Conv2d(fan_in, channels, kernel, stride, kernel // 2, groups=groups, bias=False), nn.BatchNorm2d(channels), activation())


class Residual(nn.Module):
    def __init__(self, body, shortcut, activation):
        super().__init__()
        self.body, self.shortcut, self.activation = nn.Sequential(*body), shortcut, activation

    def forward(self, x):
        return self.activation(self.body(x) + self.shortcut(x))


def classifier(layers, channels, classes=1000):
    return nn.Sequential(*layers, nn.AdaptiveAvgPool2d(1), nn.Flatten(), nn.Linear(channels, classes))


def vgg16():
    layers, fan_in = [], 3
    for channels, depth in ((64, 2), (128, 2), (256, 3), (512, 3), (512, 3)):
        layers += [unit(channels if i else fan_in, channels, 3) for i in range(depth)] + [nn.MaxPool2d(2)]
        fan_in = channels
    return nn.Sequential(*layers, nn.Flatten(), nn.Linear(512, 512), nn.ReLU(), nn.Linear(512, 512), nn.ReLU(), nn.Linear(512, 10))


def resnet(depths, bottleneck):
    layers, fan_in = [unit(3, 64, 7, 2), nn.MaxPool2d(3, 2, 1)], 64
    for stage, depth in enumerate(depths):
        for block in range(depth):
            width, stride = 64 << stage, 2 if stage and not block else 1
            channels = 4 * width if bottleneck else width
            if bottleneck:
                body = unit(fan_in, width, 1), unit(width, width, 3, stride), unit(width, channels, 1, activation=nn.Identity)
            else:
                body = unit(fan_in, width, 3, stride), unit(width, width, 3, activation=nn.Identity)
            shortcut = nn.Identity() if fan_in == channels else unit(fan_in, channels, 1, stride, activation=nn.Identity)
            layers.append(Residual(body, shortcut, nn.ReLU()))
            fan_in = channels
    return classifier(layers, fan_in)


def mobilenet_v2():
    layers, fan_in = [unit(3, 32, 3, 2, activation=nn.ReLU6)], 32
    for expansion, channels, depth, stride in ((1, 16, 1, 1), (6, 24, 2, 2), (6, 32, 3, 2), (6, 64, 4, 2), (6, 96, 3, 1), (6, 160, 3, 2), (6, 320, 1, 1)):
        for block in range(depth):
            width = fan_in * expansion
            body = [unit(fan_in, width, 1, activation=nn.ReLU6)] if expansion > 1 else []
            body += [unit(width, width, 3, 1 if block else stride, width, nn.ReLU6), unit(width, channels, 1, activation=nn.Identity)]
            layers.append(Residual(body, nn.Identity(), nn.Identity()) if block else nn.Sequential(*body))
            fan_in = channels
    return classifier(layers + [unit(320, 1280, 1, activation=nn.ReLU6)], 1280)


# By name: the network, the side of its images, and whether it goes through PyTorch's newer exporter.
NETWORKS = {
    "vgg16": (vgg16, 32, True),
    "resnet18": (lambda: resnet((2, 2, 2, 2), False), 224, True),
    "resnet50": (lambda: resnet((3, 4, 6, 3), True), 224, False),
    "mobilenet_v2": (mobilenet_v2, 224, False),
}


def write(folder, name):
    build, side, dynamo = NETWORKS[name]
    torch.manual_seed(0)
    network, images = build(), torch.randn(16, 3, side, side) * (0.5 + torch.rand(16, 3, 1, 1))
    for layer in network.modules():
        if isinstance(layer, nn.BatchNorm2d):
            layer.momentum = None  # so that one pass sets its statistics
    with torch.no_grad():
        network(images)
    floats, path = folder / f"{name}.float", folder / f"{name}.onnx"
    torch.onnx.export(network.eval(), (images[:1],), floats, input_names=["image"], output_names=["scores"], dynamo=dynamo, verbose=False)
    feeds = [{"image": image[None].numpy()} for image in images]
    # Seven-bit weights, or the sums would saturate on processors without VNNI.
    arguments = dict(activation_type=QuantType.QUInt8, weight_type=QuantType.QInt8, per_channel=True, reduce_range=True)
    quantize_static(floats, path, Calibration(feeds[:8]), quant_format=QuantFormat.QOperator, **arguments)
    session = ort.InferenceSession(path, providers=["CPUExecutionProvider"])
    answers = {"Inputs": images[8:].numpy(), "Runtime": np.concatenate([session.run(None, feed)[0] for feed in feeds[8:]])}
    path.with_suffix(".json").write_text(json.dumps({key: [x.reshape(8, -1).tolist()] for key, x in answers.items()}))


if __name__ == "__main__":
    logging.disable(logging.WARNING)
    for name in sys.argv[2:] or NETWORKS:
        write(Path(sys.argv[1]), name)
