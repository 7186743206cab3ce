"""Tests of the installed package against a running cluster. test/users starts
one, and runs: python test_client.py CLUSTER MODEL.onnx COMMITMENT OTHER_COMMITMENT"""

import dataclasses
import os
import signal
import sys
import tempfile
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import numpy as np
import pandas as pd

import one_answer
import sliceproof

cluster, onnx, commitment, inactive = sys.argv[1:]
session = one_answer.session(onnx)
client = sliceproof.Client.from_cluster(cluster, tenant="insurer-02", model="fraud", commitments=[commitment])
x = np.random.default_rng(0).normal(size=(12, session.get_inputs()[0].shape[1]))
other_commitment = "ab" * 32


def activate(version):
    answer = sliceproof._program.run(["model", "activate", "fraud", version, f"--dir={cluster}"], {})
    assert "error" not in answer, answer


class TestClient(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.ids = [f"python-{row}" for row in range(len(x))]
        cls.salts = [bytes([row]) * 16 for row in range(len(x))]
        cls.scores = client.score({"claim": x}, ids=cls.ids, salts=cls.salts, receipts=cls.folder)

    def test_scores_are_those_of_onnx_runtime(self):
        (expected,) = session.run(None, {"claim": x.astype(np.float32)})
        np.testing.assert_array_equal(self.scores["score"], expected, strict=True)
        self.assertEqual(self.scores.ids, self.ids)
        self.assertEqual(set(self.scores.commitments), {commitment})

    def test_a_job_gives_the_same_scores(self):
        job = client.submit({"claim": x}, ids=self.ids, job="night", service_class="bulk")
        self.assertEqual(job.wait(), {"total": len(x), "done": len(x), "failed": 0})
        job.cancel()  # which is too late to change anything
        for scores in job.scores(), client.job("night").scores():
            np.testing.assert_array_equal(scores["score"], self.scores["score"], strict=True)
            self.assertEqual(scores.ids, [f"night.0/{id}" for id in self.ids])
        with self.assertRaisesRegex(sliceproof.Refused, "sent before with other claims"):
            client.submit({"claim": x + 1}, ids=self.ids, job="night")
        with self.assertRaisesRegex(sliceproof.Refused, "the job day"):
            client.job("day").wait()

    def test_a_job_with_lines_that_are_gone_names_a_call_that_gives_the_others(self) -> None:
        said = "some lines have expired or been lost, so only the input can show that the others are yours. Run submit again with it"
        with mock.patch("sliceproof._client.run", return_value={"error": said}), self.assertRaisesRegex(sliceproof.Refused, r"yours\. client\.job\('gone'\)\.scores"):
            client.job("gone", receipts=self.enterContext(tempfile.TemporaryDirectory())).scores()

    def test_a_job_that_is_found_again_does_not_say_that_nothing_was_clamped(self) -> None:
        folder = self.enterContext(tempfile.TemporaryDirectory())
        with self.assertWarnsRegex(UserWarning, "1 of 1 claims"):
            client.submit({"claim": x[:1] * 1e6}, job="clamped", receipts=folder)
        with self.assertWarnsRegex(UserWarning, "1 of 1 claims"):
            self.assertEqual(client.job("clamped", receipts=folder).scores().saturated, {"clamped.0/0": [("", -2)]})
        with self.assertWarnsRegex(UserWarning, "only the receipts' own marks"):
            client.job("clamped").scores()

    def test_whole_numbers_can_be_sent_again(self) -> None:
        claims = {"claim": np.ones((2, x.shape[1]), int)}
        first, again = (client.score(claims, ids=["whole-1", "whole-2"]) for _ in range(2))
        np.testing.assert_array_equal(again["score"], first["score"])

    def test_a_job_keeps_its_receipts(self):
        with tempfile.TemporaryDirectory() as folder:
            client.submit({"claim": x[:2]}, job="kept", receipts=folder)
            _, id = client.job("kept", receipts=folder).scores().ids
            receipt = sliceproof.extract(folder, id)
        sliceproof.verify(receipt, commitment, id=id, inputs={"claim": x[1:2]}, salt=client.salt(id))

    def test_the_class_is_no_part_of_a_request(self):
        again = client.score({"claim": x}, ids=self.ids, salts=self.salts, service_class="standard")
        np.testing.assert_array_equal(again["score"], self.scores["score"])
        with self.assertRaisesRegex(ValueError, "bulk"):
            client.score({"claim": x}, service_class="bulk")

    def test_a_switch_of_versions_gives_new_scores(self):
        before = client.score({"claim": x[:3]})
        activate(inactive)
        self.addCleanup(activate, commitment)
        for pins in [commitment, inactive], [inactive]:
            after = dataclasses.replace(client, commitments=pins).score({"claim": x[:3]})
            self.assertEqual(set(after.commitments), {inactive})
            self.assertNotEqual(after["score"].tolist(), before["score"].tolist())

    def test_a_frame_is_resumed_once_a_pinned_version_with_other_columns_is_published(self) -> None:
        frame = pd.DataFrame(x[:3]).add_prefix("c")
        following = sliceproof.commit(onnx, slices=1, columns=frame.columns[::-1])
        both, folder = dataclasses.replace(client, commitments=[following, commitment]), self.enterContext(tempfile.TemporaryDirectory())
        before = both.score(frame, receipts=folder, columns_in_order=True)
        publish = ["model", "publish", onnx, "--name=fraud", "--slices=1", f"--columns={','.join(frame.columns[::-1])}", f"--dir={cluster}"]
        self.assertEqual(sliceproof._program.run(publish, {}).get("commitment"), following)
        self.assertEqual(both.score(frame, receipts=folder, columns_in_order=True).ids, before.ids)

    def test_claims_are_salted_by_default(self):
        with tempfile.TemporaryDirectory() as folder:
            (id,) = client.score({"claim": x[4:5]}, receipts=folder).ids
            receipt = sliceproof.extract(folder, id)
        sliceproof.verify(receipt, commitment, inputs={"claim": x[4:5]}, salt=client.salt(id))
        with self.assertRaises(sliceproof.Refused):
            sliceproof.verify(receipt, commitment, inputs={"claim": x[4:5]})

    def test_a_call_that_has_lost_its_salt_key_spends_no_id(self):
        ids = [f"keyed-{row}" for row in range(4)]
        with tempfile.TemporaryDirectory() as folder:
            first, second = (dataclasses.replace(client, salt_key=Path(folder, name)) for name in ("first", "second"))
            with self.assertWarnsRegex(UserWarning, "made the salt key"):
                first.score({"claim": x[:2]}, ids=ids[:2])
            with self.assertRaisesRegex(sliceproof.Refused, "nothing was sent"):
                second.score({"claim": x[:4]}, ids=ids)
            self.assertFalse(second.salt_key.exists())
            second.salt_key.write_text("ab" * 32)
            with self.assertRaisesRegex(sliceproof.Refused, "another salt key.*nothing was sent"):
                second.score({"claim": x[:4]}, ids=ids)
            self.assertEqual(first.score({"claim": x[:4]}, ids=ids).ids, ids)

    def test_a_call_with_no_folder_hands_over_the_acceptances_that_were_not_met(self):
        def dropping(args, *_, **__):
            out = next(arg for arg in args if arg.startswith("--out="))
            Path(out.removeprefix("--out="), "acceptances.jsonl").write_text("signed\n")
            return {"error": "the request was accepted, and the network now says: not found"}

        with mock.patch("sliceproof._client.run", dropping), self.assertRaises(sliceproof.Refused) as caught:
            client.score({"claim": x[:1]})
        self.assertEqual(caught.exception.acceptances, "signed\n")

    def test_a_job_is_checked_whole_however_long_that_takes(self):
        with mock.patch("sliceproof._client.run", return_value={"error": "a bad row"}) as run, self.assertRaises(sliceproof.Refused):
            client.submit({"claim": x[:1]}, job="whole")
        self.assertIn("--read-first=0", run.call_args.args[0])

    def test_a_killed_call_leaves_no_claim_or_salt_behind(self):
        salts, ids = [b"a secret salt"] * len(x), [f"killed-{row}" for row in range(len(x))]
        with tempfile.TemporaryDirectory() as folder:
            receipts = Path(folder, "receipts")
            child = os.fork()
            if child == 0:
                try:
                    os.setpgid(0, 0)
                    tempfile.tempdir = os.environ["TMPDIR"] = folder
                    client.score({"claim": x}, ids=ids, salts=salts, receipts=receipts)
                    signal.pause()
                finally:
                    os._exit(1)
            while not list(receipts.glob("*")):
                self.assertEqual(os.waitpid(child, os.WNOHANG), (0, 0))
                time.sleep(0.01)
            os.killpg(child, signal.SIGKILL)
            os.waitpid(child, 0)
            self.assertEqual(client.score({"claim": x}, ids=ids, salts=salts, receipts=receipts).ids, ids)
            for file in filter(Path.is_file, Path(folder).rglob("*")):
                for secret in salts[0].hex(), repr(float(np.float32(x[0, 0]))):
                    self.assertNotIn(secret.encode(), file.read_bytes(), file)
            self.assertEqual(sliceproof._program.run(["audit", str(receipts), f"--model={commitment}"], {})["verified"], len(x))

    def test_values_out_of_range_are_reported(self):
        extreme = np.zeros_like(x[:2])
        extreme[1, 2] = 1e9
        for attempt in "sent", "resumed":
            with self.subTest(attempt), self.assertWarnsRegex(UserWarning, "1 of 2 claims"):
                scores = client.score({"claim": extreme}, ids=["usual", "extreme"], receipts=self.folder)
            self.assertEqual(scores.saturated, {"extreme": [("claim", 2)]})

    def test_a_folder_can_go_on_with_another_log(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "checkpoint").write_text("another log\n")
            with self.assertRaisesRegex(sliceproof.Refused, "accept_new_log=True"):
                client.score({"claim": x[:1]}, receipts=folder)
            self.assertEqual(len(client.score({"claim": x[:1]}, receipts=folder, accept_new_log=True)), 1)

    def test_no_call_uses_sysconfig_which_threads_cannot_share(self) -> None:
        with mock.patch("sysconfig.get_config_vars", side_effect=AttributeError("userbase")):
            self.assertEqual(len(client.salt("a")), 32)

    def test_threads_may_share_a_folder(self):
        with ThreadPoolExecutor() as pool:
            calls = [pool.submit(client.score, {"claim": x[row : row + 1]}, receipts=self.folder) for row in (6, 7)]
        for row, call in zip((6, 7), calls):
            proved = sliceproof.verify(sliceproof.extract(self.folder, call.result().ids[0]), commitment)
            np.testing.assert_array_equal(proved.outputs["score"], self.scores["score"][row : row + 1])

    def test_the_same_call_makes_the_same_requests(self):
        first, again = client.score({"claim": x[:2]}), client.score({"claim": x[:2]})
        self.assertEqual(first.ids, again.ids)
        np.testing.assert_array_equal(again["score"], self.scores["score"][:2])

    def test_claim_numbers_serve_as_ids(self):
        self.assertEqual(client.score({"claim": x[:2]}, ids=np.array([17, 18])).ids, ["17", "18"])
        with self.assertRaisesRegex(TypeError, "ids"):
            client.score({"claim": x[:2]}, ids=[17, np.nan])

    def test_a_dead_gateway_is_passed_over(self):
        unlucky = dataclasses.replace(client, gateways=["http://127.0.0.1:1", *client.gateways])
        self.assertEqual(len(unlucky.score({"claim": x}, ids=self.ids, salts=self.salts)), len(x))

    def test_an_id_used_for_another_claim_has_no_score(self):
        with self.assertRaises(sliceproof.Incomplete) as caught:
            client.score({"claim": x[[0, 5]]}, ids=self.ids[:2], salts=self.salts[:2], receipts=self.folder)
        self.assertEqual(list(caught.exception.errors), [1])
        self.assertEqual(caught.exception.scores.ids, self.ids[:1])

    def test_nothing_unverified_is_returned(self):
        for change in {"commitments": [other_commitment]}, {"tenant": "insurer-03"}, {"token": "wrong"}:
            with self.subTest(change), self.assertRaises(sliceproof.Refused) as caught:
                dataclasses.replace(client, **change).score({"claim": x}, ids=self.ids, salts=self.salts)
            self.assertEqual(len(getattr(caught.exception, "scores", [])), 0)

    def test_bad_inputs_are_named(self):
        with self.assertRaisesRegex(ValueError, r"claim\[0, 1\]"):
            client.score({"claim": [[0, np.inf]]})
        with self.assertRaisesRegex(sliceproof.Refused, "no input 'make'"):
            client.score({"make": ["Audi", np.nan]})
        with self.assertRaisesRegex(sliceproof.Refused, r"data\[0\]: it is missing"):
            client.score({"claim": x[:1] * np.nan})
        with self.assertRaisesRegex(sliceproof.Refused, "shape"):
            client.score({"claim": x[:, :2]})
        with self.assertRaisesRegex(ValueError, "ids"):
            client.score({"claim": x}, ids=["one"])

    def test_a_masked_value_is_missing(self):
        masked = np.ma.masked_equal(x[:2], x[0, 0])
        for claims in masked, list(masked):
            with self.assertRaisesRegex(sliceproof.Refused, r"data\[0\]: it is missing"):
                client.score({"claim": claims})
        with self.assertRaisesRegex(TypeError, "masked"):
            client.score({"age": np.ma.masked_equal([[30], [-1]], -1)})

    def test_verify(self):
        receipt = sliceproof.extract(self.folder, self.ids[3])
        path = Path(self.enterContext(tempfile.TemporaryDirectory()), "one.receipt")
        path.write_bytes(receipt)
        known = {"tenant": "insurer-02", "id": self.ids[3], "inputs": {"claim": x[3:4]}, "salt": self.salts[3]}
        for given in receipt, path:
            np.testing.assert_array_equal(sliceproof.verify(given, commitment, **known).outputs["score"], self.scores["score"][3:4])
        for change in {"tenant": "insurer-01"}, {"id": self.ids[4]}, {"inputs": {"claim": x[4:5]}}, {"salt": b"other"}:
            with self.subTest(change), self.assertRaises(sliceproof.Refused):
                sliceproof.verify(receipt, commitment, **known | change)
        with self.assertRaises(sliceproof.Refused):
            sliceproof.verify(receipt, other_commitment)
        with self.assertRaises(sliceproof.Refused):
            sliceproof.verify(receipt[:-9] + bytes([receipt[-9] ^ 1]) + receipt[-8:], commitment)


unittest.main(argv=sys.argv[:1])
