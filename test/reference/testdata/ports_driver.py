"""Runs the Python verifier's ports on a JSON list of cases, and prints what they make of each."""

import base64
import json
import sys

import verify
import verify_claim


def answer(case):
    card = verify.parse_card(case["Card"])
    output = base64.b64decode(case["Output"])
    result = {"Outputs": verify.outputs(card["outputs"], output), "Flag": verify.saturation(card["outputs"], output).get("saturated")}
    try:
        with verify.rejecting_malformed():
            request_id, salt, tensors = verify_claim.parse_request(base64.b64decode(case["Request"]))
            values = verify_claim.input_values(card["inputs"], tensors)
    except verify.Rejected:
        return result
    try:
        codes, saturated = verify_claim.input_codes(card["inputs"], values)
    except verify.Rejected:
        return result
    if request_id not in ("", "claim"):
        return result
    raw = verify_claim.raw_digest(card["inputs"], values, salt)
    return result | {"Codes": codes.hex(), "Raw": raw.hex(), "Saturated": bool(saturated)}


json.dump([answer(case) for case in json.load(sys.stdin)], sys.stdout)
