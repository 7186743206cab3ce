"""Runs reference/ports.py on a JSON list of cases, and prints what it makes of each."""

import base64
import json
import sys

import ports


def answer(case):
    card = ports.parse_card(case["Card"])
    result = {"Outputs": ports.outputs(card["outputs"], base64.b64decode(case["Output"]))}
    try:
        _, salt, tensors = ports.parse_request(case["Request"].encode())
        values = ports.input_values(card["inputs"], tensors)
        codes, saturated = ports.input_codes(card["inputs"], values)
    except ports.Refused:
        return result
    raw = ports.raw_digest(card["inputs"], values, salt)
    return result | {"Codes": codes.hex(), "Raw": raw.hex(), "Saturated": bool(saturated)}


json.dump([answer(case) for case in json.load(sys.stdin)], sys.stdout)
