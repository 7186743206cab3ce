"""Scores from a sliceproof network, each verified before it is returned.

The submitting and the verifying are done by the Go program ``sliceproof``. This
package only turns arrays into its files, and its files into arrays.
"""

from ._client import Client, Incomplete, Scores
from ._preparing import prepare
from ._program import Error, Refused, Unreachable
from ._verify import Proved, extract, verify

__all__ = ["Client", "Error", "Incomplete", "Proved", "Refused", "Scores", "Unreachable", "extract", "prepare", "verify"]
