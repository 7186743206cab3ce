"""How samples of tokens are padded. A request has no padding, and a file of one length needs it.

A wrong guess here can only refuse a model, or leave it less tried: an original of one length must give the same answer with the padding as without.
"""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from ..graph import Array
from ..preparation import Request


def is_mask(name: str) -> bool:
    return "mask" in name.lower()


def _is_one_word(words: Array) -> bool:
    return len(words) > 1 and bool((words == words[0]).all())


@dataclass(frozen=True)
class Padding:
    values: dict[str, Array]  # of each input of tokens
    marker: str | None  # the input whose value tells the padding from the text, if the samples have any
    is_before: bool  # the text

    @property
    def masks(self) -> list[str]:
        return list(filter(is_mask, self.values))

    @staticmethod
    def of(samples: Sequence[Request], tokens: Sequence[str], is_needed: bool) -> "Padding":
        """A mask is 1 for the text, unless the words under its ones are all the same. With no mask, a word that pads repeats at an end."""
        rows = {name: [sample[name][0] for sample in samples] for name in tokens}
        every = {name: np.concatenate(each) for name, each in rows.items()}
        words, marker = max(tokens, key=lambda name: len(np.unique(every[name]))), next(filter(is_mask, tokens), None)
        is_padding = np.zeros(len(every[words]), bool)
        if marker:
            is_set = every[marker] != 0
            is_inverted = not is_set.any() or not is_set.all() and _is_one_word(every[words][is_set]) and not _is_one_word(every[words][~is_set])
            is_padding = is_set == is_inverted
        elif is_needed and (ends := Counter(row[i] for row in rows[words] for i, j in ((0, 1), (-1, -2)) if len(row) > 1 and row[i] == row[j])):
            marker, is_padding = words, every[words] == ends.most_common(1)[0][0]
        if not is_padding.any():
            return Padding({name: np.array(is_mask(name) and not x.any(), x.dtype) for name, x in every.items()}, None, False)
        assert marker
        values = {name: np.asarray(x[is_padding.argmax()]) for name, x in every.items()}
        before, after = (sum(row[end] == values[marker] for row in rows[marker]) for end in (0, -1))
        return Padding(values, marker, before > after)

    def removed(self, sample: Request) -> Request:
        if not self.marker or not len(kept := np.flatnonzero(sample[self.marker] != self.values[self.marker])):
            return sample
        return {**sample, **{name: sample[name][:, kept[0] : kept[-1] + 1] for name in self.values}}

    def added(self, request: Request, length: int) -> Request:
        padded = {}
        for name, value in self.values.items():
            missing = length - request[name].shape[1]
            padded[name] = np.pad(request[name], [(0, 0), (missing, 0) if self.is_before else (0, missing)], constant_values=value)
        return {**request, **padded}

    def hiding(self, request: Request, kept: int) -> Request:
        """Masks all tokens but the first few."""
        return {**request, **{name: np.where(np.arange(request[name].shape[1]) < kept, request[name], self.values[name]) for name in self.masks}}
