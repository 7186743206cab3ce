"""Model outputs that come with a proof, from this machine or from a sliceproof network.

The proving, the submitting and the verifying are done by the Go program ``sliceproof``, which
the wheel installs. This package turns arrays into its files, and its files into arrays.
"""

from ._client import Client, Job
from ._models import Outputs, Proofs, commit, exact, inspect, prove, publish, run
from ._preparing import prepare
from ._program import Error, Refused, Unreachable
from ._scores import Incomplete, Scores
from ._verify import Proved, extract, verify

__all__ = [
    "Client",
    "Error",
    "Incomplete",
    "Job",
    "Outputs",
    "Proofs",
    "Proved",
    "Refused",
    "Scores",
    "Unreachable",
    "commit",
    "exact",
    "extract",
    "inspect",
    "prepare",
    "prove",
    "publish",
    "run",
    "verify",
]
