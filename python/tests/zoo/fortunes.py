"""Texts for trained models: Debian's fortunes and fortunes-de, in the folder that FORTUNES names."""

import os
from pathlib import Path

import numpy as np

# The samples, other English texts, and German, Perl and drawings in ASCII.
TEXTS = {
    "": ["people", "science", "work", "politics", "humorists"],
    ".like": ["literature", "law", "wisdom", "art", "education", "cookie"],
    ".unlike": ["de/witze", "perl", "ascii-art", "linux"],
}


def of_file(name: str) -> list[str]:
    folder = Path(os.environ.get("FORTUNES", "/usr/share/games/fortunes"))
    return [" ".join(text.split()) for text in (folder / name).read_text(errors="replace").split("\n%\n")]


def texts(part: str, least: int) -> list[str]:
    found = [text for name in TEXTS[part] for text in of_file(name)]
    return [found[i] for i in np.random.default_rng(0).permutation(len(found)) if len(found[i]) >= least]
