"""Takes fitted models to verified scores, by each way in. test/users starts a cluster, and runs:
python fitted_on_a_cluster.py CLUSTER"""

import importlib.util
import json
import ssl
import sys
import tempfile
import unittest
import urllib.request
from pathlib import Path

import numpy as np
import pandas as pd

import fitted_models as f
import sliceproof
from sliceproof import _program
from sliceproof._frames import from_frame
from sliceproof._objects import as_table
from sliceproof._tensors import to_tensors

cluster = sys.argv[1]
NOTED = {"note": "hit a deer, at night", "received": pd.Timestamp("2026-03-01")}
REASONS = {"who, and where": ["provider", "zone"], "=size\n<b>": ["amount"], "kind": ["kind", "urgent"], "when": ["year", "age"]}


def inferred(client: sliceproof.Client, claims: pd.DataFrame) -> list[dict[str, float]]:
    """Returns the top reasons that a plain call of the Open Inference Protocol gets."""
    arrays = from_frame(as_table(claims), client._describe(None)["each"][0], True)
    body, headers = json.dumps({"inputs": to_tensors(arrays)}).encode(), {"Authorization": f"Bearer {client.token}", "Content-Type": "application/json"}
    request = urllib.request.Request(f"{client.gateways[0]}/v2/models/{client.model}/infer", body, headers)
    with urllib.request.urlopen(request, context=ssl.create_default_context(cafile=client.ca)) as answer:
        return [{each["name"]: each["share"] for each in row} for row in json.loads(json.load(answer)["parameters"]["top_reasons"])]


class ClusterTest(unittest.TestCase):
    def test_each_library(self) -> None:
        for name in sys.argv[2:] or ["xgboost", "lightgbm", "histograms", "logistic"]:
            with self.subTest(name), tempfile.TemporaryDirectory() as folder:
                self.check(name, Path(folder))

    def check(self, name: str, folder: Path) -> None:
        model, form = (f.FEW | f.MORE)[name]()
        sliceproof.prepare(model, form(f.TRAIN).assign(**NOTED), folder / "model.onnx", bound=list(NOTED), reasons=REASONS, quiet=True)
        commitment = sliceproof.publish(folder / "model.onnx", name, cluster, slices=1, activate=True)
        client = sliceproof.Client.from_cluster(cluster, tenant="insurer-02", model=name, commitments=[commitment])
        claims, expected = form(f.TEST[:40]).assign(**NOTED), model.predict_proba(form(f.TEST[:40]))
        job = client.submit(claims, job=name)

        scores = client.score(claims, ids=[f"{name}-{i}" for i in range(len(claims))], receipts=folder / "receipts")
        np.testing.assert_allclose(scores["probabilities"], expected, rtol=0, atol=1e-5)
        np.testing.assert_array_equal(job.scores()["probabilities"], scores["probabilities"])
        top = [[name for share, name in sorted(zip(row, REASONS, strict=True), reverse=True) if share > 0][:3] for row in scores["reasons"]]
        self.assertEqual([list(each) for each in scores.top_reasons], top)
        self.assertEqual(job.scores().top_reasons, scores.top_reasons)
        self.assertEqual(sliceproof.run(folder / "model.onnx", claims).top_reasons, scores.top_reasons)
        self.assertEqual(inferred(client, claims), scores.top_reasons)
        receipt, salt = sliceproof.extract(folder / "receipts", scores.ids[0]), client.salt(scores.ids[0])
        self.assertEqual(sliceproof.verify(receipt, commitment, inputs=claims[:1], salt=salt).top_reasons, scores.top_reasons[0])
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
            flags = [f"--name={name}", f"--model={commitment}", f"--dir={cluster}", "--tenant=insurer-02", f"--out={folder / kind}", f"--scores={folder / kind}/scores.csv"]
            self.assertNotIn("error", _program.run(["submit", str(folder / f"claims.{kind}"), *flags], {}))
            results = {line["id"]: line["outputs"][0]["data"] for line in map(json.loads, (folder / kind / "results.jsonl").read_text().splitlines())}
            np.testing.assert_array_equal(np.float32([results[id] for id in table.id]), scores["probabilities"][known])

        # A spreadsheet must not take a name for a formula, and an audit holds the names to the receipts.
        shown = pd.read_csv(path := folder / "csv" / "scores.csv", keep_default_na=False)
        self.assertEqual(list(shown.reason_1), [each[0].replace("=", "'=") if each else "" for each, is_known in zip(top, known, strict=True) if is_known])
        audit = ["audit", str(folder / "csv"), f"--model={commitment}"]
        self.assertNotIn("error", _program.run([*audit, f"--rows={folder}/rows.parquet"], {}))
        if has_arrow:
            rows = pd.read_parquet(folder / "rows.parquet").set_index("id").loc[table.id]
            self.assertEqual(list(rows.reason_2.fillna("")), [(each + ["", ""])[1] for each, is_known in zip(top, known, strict=True) if is_known])
        for changed in path, folder / "csv" / "results.jsonl":
            text = changed.read_bytes()
            changed.write_bytes(text.replace(b"who, and where", b"when"))
            self.assertIn("its top reasons are not those of its outputs", json.dumps(_program.run(audit, {})))
            changed.write_bytes(text)


if __name__ == "__main__":
    unittest.main(argv=sys.argv[:1])
