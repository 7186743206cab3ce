"""Takes fitted models to verified scores, by each way in. test/users starts a cluster, and runs:
python fitted_on_a_cluster.py CLUSTER"""

import importlib.util
import json
import sys
import tempfile
import unittest
from pathlib import Path

import numpy as np
import pandas as pd

import fitted_models as f
import sliceproof
from sliceproof import _program

cluster = sys.argv[1]
NOTED = {"note": "hit a deer, at night", "received": pd.Timestamp("2026-03-01")}


class ClusterTest(unittest.TestCase):
    def test_each_library(self) -> None:
        for name in sys.argv[2:] or ["xgboost", "lightgbm", "histograms", "logistic"]:
            with self.subTest(name), tempfile.TemporaryDirectory() as folder:
                self.check(name, Path(folder))

    def check(self, name: str, folder: Path) -> None:
        model, form = (f.FEW | f.MORE)[name]()
        sliceproof.prepare(model, form(f.TRAIN).assign(**NOTED), folder / "model.onnx", bound=list(NOTED), quiet=True)
        commitment = sliceproof.publish(folder / "model.onnx", name, cluster, slices=1, activate=True)
        client = sliceproof.Client.from_cluster(cluster, tenant="insurer-02", model=name, commitments=[commitment])
        claims, expected = form(f.TEST[:40]).assign(**NOTED), model.predict_proba(form(f.TEST[:40]))
        job = client.submit(claims, job=name)

        scores = client.score(claims, ids=[f"{name}-{i}" for i in range(len(claims))], receipts=folder / "receipts")
        np.testing.assert_allclose(scores["probabilities"], expected, rtol=0, atol=1e-5)
        np.testing.assert_array_equal(job.scores()["probabilities"], scores["probabilities"])
        receipt, salt = sliceproof.extract(folder / "receipts", scores.ids[0]), client.salt(scores.ids[0])
        sliceproof.verify(receipt, commitment, inputs=claims[:1], salt=salt)
        for changed in {"note": "hit a tree"}, {"received": pd.Timestamp("2026-03-02")}:
            with self.assertRaises(sliceproof.Refused):
                sliceproof.verify(receipt, commitment, inputs=claims[:1].assign(**changed), salt=salt)

        # A table of the same claims makes the same requests, or their IDs would be in conflict.
        # In a table an empty cell could also be the category "None", so those rows are left out.
        known = claims.kind.notna().to_numpy()
        table = claims.assign(id=scores.ids)[known]
        table.to_csv(folder / "claims.csv", index=False)
        if has_arrow := bool(importlib.util.find_spec("pyarrow")):
            table.to_parquet(folder / "claims.parquet", index=False)
        for kind in ["csv"] + ["parquet"] * has_arrow:
            flags = [f"--name={name}", f"--model={commitment}", f"--dir={cluster}", "--tenant=insurer-02", f"--out={folder / kind}"]
            self.assertNotIn("error", _program.run(["submit", str(folder / f"claims.{kind}"), *flags], {}))
            results = {line["id"]: line["outputs"][0]["data"] for line in map(json.loads, (folder / kind / "results.jsonl").read_text().splitlines())}
            np.testing.assert_array_equal(np.float32([results[id] for id in table.id]), scores["probabilities"][known])


if __name__ == "__main__":
    unittest.main(argv=sys.argv[:1])
