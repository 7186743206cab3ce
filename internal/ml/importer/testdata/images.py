"""Small convolutional networks, node for node as PyTorch's and Keras's exporters write them."""

import math

import numpy as np

from networks import f32
from tabular import ints


def conv(n, x, fan_in, channels, *kernel, group=1, bias=True, op="Conv", **attributes):
    shape = (channels, fan_in // group, *kernel) if op == "Conv" else (fan_in, channels, *kernel)
    weights = n.weights(math.prod(shape[1:]), shape[0]).T.reshape(shape).copy()
    return n(op, x, weights, *[n.vector(channels)][:bias], group=group, kernel_shape=kernel, **attributes)


def relu_conv(n, *arguments, **attributes):
    return n("Relu", conv(n, *arguments, **attributes))


def classify(n, x, channels):
    return n.model(n.gemm(n("Flatten", n("GlobalAveragePool", x)), channels, 4))


def vgg(n):
    x = n.input(3, 8, 8)
    for fan_in, channels in ((3, 5), (5, 6)):
        x = n("MaxPool", relu_conv(n, x, fan_in, channels, 3, 3, pads=[1] * 4), kernel_shape=[2, 2], strides=[2, 2])
    return n.model(n.gemm(n("Flatten", x), 24, 4))


def resnet(n):
    x = relu_conv(n, n.input(3, 17, 15), 3, 6, 5, 5, strides=[2, 2], pads=[2] * 4)
    x = n("MaxPool", x, kernel_shape=[3, 3], strides=[2, 2], pads=[1] * 4)
    x = n("Relu", n("Add", conv(n, relu_conv(n, x, 6, 6, 3, 3, pads=[1] * 4), 6, 6, 3, 3, pads=[1] * 4), x))
    y = conv(n, relu_conv(n, x, 6, 4, 1, 1), 4, 9, 3, 3, strides=[2, 2], pads=[1] * 4)
    return classify(n, n("Relu", n("Add", y, conv(n, x, 6, 9, 1, 1, strides=[2, 2], bias=False))), 9)


def mobilenet(n):
    x = n.input(4, 7, 7)
    y = n("Clip", conv(n, x, 4, 12, 1, 1), 0.0, 6.0)
    y = n("Clip", conv(n, y, 12, 12, 3, 3, group=12, pads=[1] * 4), 0.0, 6.0)
    return classify(n, n("Add", x, conv(n, y, 12, 4, 1, 1)), 4)


def grouped(n):
    """Has groups of several channels, a channel shuffle, and a depthwise layer that doubles the channels."""
    x = relu_conv(n, n.input(6, 6, 5), 6, 12, 3, 2, group=3, dilations=[2, 1], pads=[1, 0, 2, 1])
    x = n("Reshape", n("Transpose", n("Reshape", x, ints(0, 3, 4, 5, 5)), perm=[0, 2, 1, 3, 4]), ints(0, 12, 5, 5))
    x = relu_conv(n, x, 12, 24, 2, 2, group=12, strides=[1, 2], auto_pad="SAME_LOWER")
    return n.model(conv(n, x, 24, 2, 2, 2, group=2, auto_pad="VALID"))


def inception(n):
    x = conv(n, n.input(3, 9, 9), 3, 4, 3, 3)
    pooled = n("MaxPool", x, kernel_shape=[3, 3], pads=[1] * 4)
    x = n("Concat", relu_conv(n, x, 4, 3, 1, 1), relu_conv(n, x, 4, 2, 1, 3, pads=[0, 1, 0, 1]), pooled, axis=1)
    return classify(n, conv(n, n("MaxPool", x, kernel_shape=[2, 2], strides=[2, 2], ceil_mode=1), 9, 5, 2, 2), 5)


def sound(n):
    x = relu_conv(n, n.input(2, 30), 2, 5, 5, strides=[2], pads=[2, 1])
    x = n("MaxPool", conv(n, x, 5, 4, 3, dilations=[2], pads=[4, 0]), kernel_shape=[3], strides=[2])
    return classify(n, x, 4)


def keras(n):
    """Takes images with their channels last, and flattens them so."""
    x = n("Transpose", n.input(8, 8, 3), perm=[0, 3, 1, 2])
    x = relu_conv(n, n("Pad", x, ints(0, 0, 1, 0, 0, 0, 0, 1)), 3, 5, 3, 3, strides=[2, 2], auto_pad="SAME_UPPER")
    x = n("Reshape", n("Transpose", n("MaxPool", x, kernel_shape=[2, 2], strides=[2, 2]), perm=[0, 2, 3, 1]), ints(-1, 20))
    return n.model(n.matmul(x, 20, 4))


def normalized(n):
    x = n("Div", n("Sub", n.input(3, 6, 6), n.vector(3).reshape(3, 1, 1)), 1 + n.vector(3).reshape(3, 1, 1) ** 2)
    return classify(n, relu_conv(n, n("Pad", x, ints(0, 0, 2, 1, 0, 0, 1, 2), mode="reflect"), 3, 4, 3, 3), 4)


def averaged(n):
    x = n("AveragePool", conv(n, n.input(2, 9, 8), 2, 4, 2, 2), kernel_shape=[3, 3], strides=[2, 2], pads=[1] * 4, count_include_pad=1)
    x = n("AveragePool", conv(n, x, 4, 4, 1, 1), kernel_shape=[3, 3], pads=[1] * 4)
    return n.model(n.gemm(n("ReduceMean", conv(n, x, 4, 5, 1, 1), ints(2, 3), keepdims=0), 5, 4))


def squeeze_and_excite(n):
    x = n("HardSwish", conv(n, n.input(3, 6, 6), 3, 6, 3, 3))
    gate = n("Sigmoid", conv(n, relu_conv(n, n("GlobalAveragePool", x), 6, 3, 1, 1), 3, 6, 1, 1))
    x = n("BatchNormalization", n("Mul", x, gate), 1 + n.vector(6), n.vector(6), n.vector(6), 1 + n.vector(6) ** 2)
    return n.model(conv(n, n("PRelu", x, n.vector(6).reshape(6, 1, 1)), 6, 2, 3, 3))


def faces(n):
    """Pools after functions that have no integer kernel."""
    x = n("PRelu", conv(n, n.input(3, 10, 10), 3, 5, 3, 3), n.vector(5).reshape(5, 1, 1))
    x = n("Tanh", conv(n, n("MaxPool", x, kernel_shape=[3, 3], strides=[2, 2], pads=[1] * 4), 5, 4, 1, 1))
    return n.model(conv(n, n("MaxPool", x, kernel_shape=[2, 2], strides=[2, 2]), 4, 3, 2, 2))


def unet(n):
    x = relu_conv(n, n.input(2, 4, 6), 2, 4, 3, 3, pads=[1] * 4)
    small = relu_conv(n, x, 4, 8, 2, 2, strides=[2, 2])
    repeated = n("Resize", small, "", f32([1, 1, 2, 2]), mode="nearest", coordinate_transformation_mode="asymmetric", nearest_mode="floor")
    spread = conv(n, small, 8, 3, 3, 3, op="ConvTranspose", strides=[2, 2], pads=[1] * 4, output_padding=[1, 1])
    return n.model(conv(n, n("Concat", x, repeated, spread, axis=1), 15, 1, 1, 1))


FLOAT = {f.__name__: f for f in (vgg, resnet, mobilenet, grouped, inception, sound, keras, normalized, averaged, squeeze_and_excite, faces, unet)}
