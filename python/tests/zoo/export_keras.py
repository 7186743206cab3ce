"""Exports float Keras models with tf2onnx: export_keras.py FOLDER. The weights are random."""

import sys
from pathlib import Path

import keras
import numpy as np
import tensorflow as tf
import tf2onnx
from keras import layers

random = np.random.default_rng(0)


def numbers(*shape):
    return random.normal(size=(96, *shape)).round(1).astype(np.float32)


def tokens():
    return (random.integers(1, 60, (96, 8)) * (np.arange(8) < random.integers(3, 9, (96, 1)))).astype(np.int32)


def chain(x, *steps):
    for step in steps:
        x = step(x)
    return x


def mlp():
    normalize = layers.Rescaling(0.5, 1.0)
    steps = [
        layers.Dense(16, "selu"),
        layers.BatchNormalization(),
        layers.Dense(16, "gelu"),
        layers.Dense(3, "softmax"),
    ]
    return lambda x: chain(x, normalize, *steps), numbers(9)


def encoder():
    def run(x):
        x = layers.Embedding(60, 16, embeddings_initializer="orthogonal", mask_zero=True)(x)
        x = layers.LayerNormalization()(x + layers.MultiHeadAttention(2, 8)(x, x))
        x = layers.LayerNormalization(epsilon=1e-6)(x + chain(x, layers.Dense(32, "relu"), layers.Dense(16)))
        return chain(x, layers.GlobalAveragePooling1D(), layers.Dense(1, "sigmoid"))

    return run, tokens()


def causal():
    def run(x):
        y = layers.LayerNormalization()(x)
        return chain(
            x + layers.MultiHeadAttention(2, 4)(y, y, use_causal_mask=True),
            layers.GlobalMaxPooling1D(),
            layers.Dense(2),
        )

    return run, numbers(6, 8)


def lstm():
    return lambda x: chain(x, layers.LSTM(8, return_sequences=True), layers.LSTM(8), layers.Dense(1)), numbers(6, 4)


def gru():
    table = layers.Embedding(60, 6, embeddings_initializer="orthogonal", mask_zero=True)
    return lambda x: chain(x, table, layers.Bidirectional(layers.GRU(8)), layers.Dense(2, "softmax")), tokens()


def cnn():
    steps = [
        layers.Conv2D(6, 3, padding="same", activation="relu"),
        layers.MaxPooling2D(),
        layers.SeparableConv2D(8, 3, 2, "same"),
    ]
    steps += [
        layers.BatchNormalization(),
        layers.ReLU(6),
        layers.AveragePooling2D(2),
        layers.Flatten(),
        layers.Dense(3),
    ]
    return lambda x: chain(x, *steps), numbers(12, 12, 2)


for make in [mlp, encoder, causal, lstm, gru, cnn]:
    keras.utils.set_random_seed(0)
    run, samples = make()
    x = keras.Input(samples.shape[1:], dtype=samples.dtype.name)
    model = keras.Model(x, run(x))
    signature = [tf.TensorSpec(x.shape, samples.dtype, "x")]
    path = Path(sys.argv[1], f"{make.__name__}-keras.onnx")
    tf2onnx.convert.from_function(tf.function(lambda x: model(x)), signature, output_path=str(path))
    np.savez_compressed(path.with_suffix(".npz"), x=samples)
