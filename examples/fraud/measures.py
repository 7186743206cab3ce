"""How good log-odds of fraud are. With 6% fraud, accuracy says little: the others rank.

A quantized model has at most 256 scores, so every measure takes equal scores together."""

import numpy as np


def accuracy(scores, fraud):
    return np.mean((scores > 0) == fraud)


def curve(scores, fraud):
    """Returns how many claims, and how many frauds, lie at or above each score, from the top."""
    _, rank = np.unique(-scores, return_inverse=True)
    return np.r_[0, np.bincount(rank).cumsum()], np.r_[0, np.bincount(rank, fraud).cumsum()]


def average_precision(scores, fraud):
    flagged, caught = curve(scores, fraud)
    return np.sum(np.diff(caught) * caught[1:] / flagged[1:]) / caught[-1]


def area_under_roc(scores, fraud):
    flagged, caught = curve(scores, fraud)
    honest = flagged - caught
    return np.sum(np.diff(honest) * (caught[1:] + caught[:-1]) / 2) / (honest[-1] * caught[-1])


def caught_in_top_tenth(scores, fraud):
    flagged, caught = curve(scores, fraud)
    return np.interp(len(scores) / 10, flagged, caught) / caught[-1]
