#!/usr/bin/env python3
"""verify.py, and two more checks for whoever has the files: that a receipt is for this request, and is in the log.

    verify_claim.py RECEIPT --model COMMITMENT [--tenant T] [--id ID] [--request R.json] [--inclusion FILE --log-key KEY]

They are step 4 of docs/reference/protocol.md, section 3, and the inclusion file of docs/design/log.md. Neither is
needed to check a receipt's proof, and verify.py uses nothing of this file.
"""

import base64
import hashlib
import json
import math
import re
import struct

import verify
from verify import (INPUT, Reader, chunks, clamp, decode_digest, fl, hash_sum, iv, pack, reduce, require, stage_vectors,
                    sha256, to_whole, variables)

# ---- The request and its codes (protocol.md, section 3) ----

VARYING_INPUT = 11  # A domain of section 9.1.
FLOATS = ("FP32", "FP64")
INTEGERS = {"BOOL": (0, 1), "UINT8": (0, 255), "INT8": (-128, 127), "INT32": (-2**31, 2**31 - 1),
            "INT64": (1 - 2**53, 2**53 - 1)}


def refuse_unless(condition, reason):
    require(condition, "section 3", reason)


class Members(tuple):
    """A JSON object as its (name, value) pairs, in which a name that is given twice still shows."""


def has_salt(value):
    if isinstance(value, Members):
        return any(name.casefold() in ("salt", "parameters.salt") or has_salt(each) for name, each in value)
    return isinstance(value, list) and any(map(has_salt, value))


def fields(members, **types):
    """The named fields of an object, less those that are null. Step 4 refuses what others might read differently."""
    refuse_unless(isinstance(members, Members), "the request lacks an object where it needs one")
    found = {}
    for name, value in members:
        if name.casefold() not in types:
            refuse_unless(not has_salt(Members([(name, value)])), "a salt is misplaced")
            continue
        refuse_unless(name in types and name not in found, f"{name!a} is given twice, or in another case")
        refuse_unless(value is None or type(value) is types[name], f"{name} has the wrong type")
        found[name] = value
    return {name: value for name, value in found.items() if value is not None}


def parse_request(data):
    """Returns a request file's ID, salt and tensors."""
    members = json.loads(data.decode(), object_pairs_hook=Members, parse_int=lambda text: -0.0 if text == "-0" else int(text),
                         parse_constant=lambda name: refuse_unless(False, f"{name} is not JSON"))
    json.dumps(members, ensure_ascii=False).encode()  # This fails on a lone surrogate.
    request = fields(members, id=str, model=str, commitments=list, inputs=list, parameters=Members)
    if "commitments" in dict(members):
        commitments = request.get("commitments", [])
        refuse_unless(1 <= len(commitments) <= 256, "the request lists no commitments, or too many")
        refuse_unless(all(re.fullmatch("[0-9a-fA-F]{64}", each) for each in commitments), "a commitment is malformed")
    salt = fields(request.get("parameters", Members()), salt=str).get("salt", "")
    refuse_unless(re.fullmatch("([0-9a-fA-F]{2}){0,1024}", salt), "the salt is not at most 1,024 bytes in hex")
    tensors = [fields(each, name=str, shape=list, datatype=str, data=list) for each in request["inputs"]]
    return request.get("id", ""), bytes.fromhex(salt), tensors


def input_value(datatype, value):
    """A value of a request's data, as a string or a float64."""
    if datatype == "BYTES":
        refuse_unless(type(value) is str, "a value is not a string")
        return value
    if value is None and datatype in FLOATS:
        return math.nan
    refuse_unless(type(value) in (int, float) or type(value) is bool and datatype == "BOOL", "a value is not a number")
    value = fl(float(value)) if datatype == "FP32" else float(value)
    refuse_unless(math.isfinite(value), "a value is not finite")
    if datatype not in FLOATS:
        least, greatest = INTEGERS[datatype]
        refuse_unless(value.is_integer() and least <= value <= greatest, f"a value does not fit {datatype}")
    return value


def at_own_length(ports: list[dict], tensors: list[dict]) -> list[dict]:
    """Section 9.1. The ports, with the request's length in place of each -1."""
    port = next((each for each in ports if "lengths" in each), None)
    if port is None:
        return ports
    shape = next((tensor.get("shape", []) for tensor in tensors if tensor.get("name") == port["name"]), [])
    refuse_unless(len(shape) == len(port["shape"]), "an input that varies in length is missing, or has another shape")
    length = shape[port["shape"].index(-1)]
    refuse_unless(type(length) is int and 1 <= length <= port["lengths"][-1], "the request's length is out of range")
    return [each | {"shape": [length if size == -1 else size for size in each["shape"]], "length": length} for each in ports]


def input_values(ports, tensors):
    """The values of each input, by its name."""
    refuse_unless(sorted(tensor.get("name", "") for tensor in tensors) == sorted(port["name"] for port in ports),
                  "the request does not have the card's inputs")
    tensors, values = {tensor.get("name", ""): tensor for tensor in tensors}, {}
    for port in ports:
        name, tensor = port["name"], tensors[port["name"]]
        shape, data = tensor.get("shape", []), tensor["data"]
        refuse_unless(tensor["datatype"] == port["datatype"], f"{name!a} has another datatype")
        refuse_unless(shape == port["shape"] and all(type(size) is int for size in shape),
                      f"{name!a} has another shape")
        refuse_unless(len(data) == math.prod(shape), f"{name!a} has too many values, or too few")
        values[name] = [input_value(port["datatype"], value) for value in data]
    return values


def prefixed(data):
    return struct.pack("<I", len(data)) + data


def raw_digest(ports, values, salt):
    parts = [b"sliceproof raw digest", prefixed(salt)]
    for port in sorted(ports, key=lambda port: port["name"].encode()):
        shape, data = port["shape"], values[port["name"]]
        parts += [prefixed(port["name"].encode()), prefixed(port["datatype"].encode()),
                  struct.pack(f"<I{len(shape)}qI", len(shape), *shape, len(data))]
        for value in data:
            if isinstance(value, str):
                parts.append(prefixed(value.encode()))
            else:
                parts.append(struct.pack("<Q", 0x7ff8000000000000) if math.isnan(value) else struct.pack("<d", value + 0.0))
    return hashlib.sha256(b"".join(parts)).digest()


def digits(number, greatest, base):
    return [number % base] + (digits(number // base, greatest // base, base) if greatest >= base else [])


def read_value(reading, v):
    """The table of readings. Returns v's codes, and whether it has saturated."""
    zero, greatest = reading.get("zero", 0), reading.get("max") or 255
    if reading.get("key"):
        encoded = struct.pack("<f", fl(v) + 0.0) if reading["key"] == 4 else struct.pack("<d", v + 0.0)
        bits, top = int.from_bytes(encoded, "little"), 256**len(encoded) // 2
        ones = 2 * top - 1
        return digits(0 if math.isnan(v) else bits ^ ones if bits & top else bits | top, ones, 256), False
    if reading.get("rows"):
        refuse_unless(-reading["rows"] <= v < reading["rows"], "an index is outside its table")
        return digits(int(v) % reading["rows"], reading["rows"] - 1, 128), False
    if reading.get("scale"):
        refuse_unless(not math.isnan(v), "a value is missing")
        number = to_whole(round)(fl(fl(v) / fl(reading["scale"]))) + zero
        return digits(int(clamp(number, 0, greatest)), greatest, 256), not 0 <= number <= greatest
    refuse_unless(v.is_integer() and 0 <= v + zero <= greatest, "a value is outside its range")
    return digits(int(v) + zero, greatest, 256), False


def has_unknown_number(stages: list[dict], vectors: list[list[float]], is_text: list[bool]) -> bool:
    """Whether a Find that is not a mere test misses a value that does not come from a string."""
    texts = [is_text]
    for stage, following, results in zip(stages, stages[1:] + [{}], vectors[1:]):
        first, *others = [texts[k] for k in stage.get("in") or [-1]]
        places = range(len(results))
        if stage["op"] == "Pick":
            places = map(int, stage["values"])
        elif stage["op"] in ("ArgMax", "Sum"):
            places = range(0, len(first), stage.get("group") or len(first))
        elif stage["op"] == "Concat":
            first = sum(others, first) + ([first] + others)[-1] * len(results)
        texts.append([first[place % len(first)] for place in places])
        keys = len(stage.get("values", []))
        is_test = keys == 1 and following.get("op") == "Label" and following.get("values") == [1, 0]
        if stage["op"] == "Find" and not is_test and (keys, False) in zip(results, texts[-1]):
            return True
    return False


def lookups(stages: list[dict], vectors: list[list[float]], columns: list[int]) -> list[tuple[int, list[float]]]:
    """Each column that a Find is given as it is, with that Find's values."""
    moved, found = [columns], []
    for stage, results in zip(stages, vectors[1:]):
        first, *others = [moved[k] for k in stage.get("in") or [-1]]
        if stage["op"] == "Find":
            found += [(column, stage["values"]) for column in first if column >= 0]
        if stage["op"] == "Pick":
            first = [first[int(place)] for place in stage["values"]]
        kept = sum(others, first) if stage["op"] in ("Copy", "Pick", "Concat") else []
        moved.append(kept + [-1] * (len(results) - len(kept)))
    return found


def codes_if_any(reading: dict, results: list[float]) -> list:
    try:
        return [read_value(reading, v)[0] for v in results]
    except verify.Rejected:
        return []


def input_codes(ports, values):
    """Returns the request's codes, and the names of the inputs with an unknown category or a saturated value."""
    codes, saturated, given, is_text = [], [], [], []
    for port in ports:
        vocabulary = port.get("vocabulary", [])
        for value in values[port["name"]]:
            is_text.append(isinstance(value, str))
            if isinstance(value, str):
                if vocabulary and value not in vocabulary and port["name"] not in saturated:
                    saturated.append(port["name"])
                value = vocabulary.index(value) if value in vocabulary else len(vocabulary)
            given.append(value)
        if port.get("joined"):
            continue
        implied = {"FP32": {"scale": port.get("scale"), "zero": port.get("zero", 0)}, "INT8": {"zero": 128}}
        known = {}
        for reading in port.get("readings") or [implied.get(port["datatype"], {})]:
            columns = reading.get("columns") or range(len(given))
            taken = [given[column] for column in columns]
            stages = reading.get("stages", [])
            vectors = stage_vectors(stages, [value + 0.0 for value in taken])  # This turns -0 into 0.
            unknown = has_unknown_number(stages, vectors, [is_text[column] for column in columns])
            for column, keys in lookups(stages, vectors, list(columns)):
                known[column] = known.get(column) or given[column] in keys
            if any(stage["op"] == "Div" for stage in stages) and any(v == 0 and math.copysign(1, v) < 0 for v in taken):
                unknown |= codes_if_any(reading, stage_vectors(stages, taken)[-1]) != codes_if_any(reading, vectors[-1])
            for v in vectors[-1]:
                its_codes, has_saturated = read_value(reading, v)
                codes += its_codes
                if (has_saturated or unknown) and port["name"] not in saturated:
                    saturated.append(port["name"])
        if any(is_text[column] and not is_known for column, is_known in known.items()) and port["name"] not in saturated:
            saturated.append(port["name"])
        given, is_text = [], []
    return bytes(codes), saturated


def input_commitment(ports: list[dict], values: dict[str, list], raw: bytes) -> tuple[list, list[str]]:
    """Returns the commitment, and the inputs that have saturated."""
    varying = [port for port in ports if "lengths" in port]
    codes, saturated = input_codes([port for port in ports if "lengths" not in port], values)
    if not varying:
        return hash_sum(iv(INPUT, len(codes)), reduce(raw) + pack(codes)), saturated
    length, longest = varying[0]["length"], varying[0]["lengths"][-1]  # Section 9.1.
    positions = {port["name"]: chunks(values[port["name"]], len(values[port["name"]]) // length) for port in varying}
    for position in range(length):
        own, names = input_codes(varying, {name: each[position] for name, each in positions.items()})
        codes, saturated = codes + b"\1" + own, saturated + [name for name in names if name not in saturated]
    codes += bytes((longest - length) * (1 + len(own)))
    packed = pack(codes + bytes(-len(codes) % 24))
    return hash_sum(iv(VARYING_INPUT, len(codes)), packed[::-1] + reduce(raw)), saturated


def verify_request(receipt, card, request, expected_id: str = ""):
    """Step 4. Returns the request's fingerprint, and the inputs that have saturated."""
    request_id, salt, tensors = parse_request(request)
    line = expected_id.partition("/")[2]  # A job's line doesn't name its job.
    require(request_id in ("", receipt.id.decode(), line), "section 3, step 4", "the receipt is for another ID")
    ports = at_own_length(card["inputs"], tensors)
    values = input_values(ports, tensors)
    raw = raw_digest(ports, values, salt)
    commitment, saturated = input_commitment(ports, values, raw)
    require(commitment == decode_digest(receipt.input_commitment), "section 3, step 4", "the receipt is for another input")
    return sha256(b"sliceproof fingerprint", raw), saturated


# ---- The log (docs/design/log.md), with Ed25519 as in RFC 8032 and trees as in RFC 6962 ----

ED_P = 2**255 - 19
ED_ORDER = 2**252 + 27742317777372353535851937790883648493
ED_D = -121665 * pow(121666, -1, ED_P)
ED_BASE = b"\x58" + b"\x66" * 31


def ed_decode(data):
    sign, y = divmod(int.from_bytes(data, "little"), 2**255)
    square = (y * y - 1) * pow(ED_D * y * y + 1, -1, ED_P) % ED_P
    x = pow(square, (ED_P + 3) // 8, ED_P)
    if x * x % ED_P != square:
        x = x * pow(2, (ED_P - 1) // 4, ED_P) % ED_P
    require(y < ED_P and x * x % ED_P == square and (x or not sign), "RFC 8032, 5.1.3", "a point is not on the curve")
    return (x if x % 2 == sign else ED_P - x), y


def ed_add(a, b):
    t = ED_D * a[0] * a[1] * b[0] * b[1]
    return ((a[0] * b[1] + a[1] * b[0]) * pow(1 + t, -1, ED_P) % ED_P,
            (a[1] * b[1] + a[0] * b[0]) * pow(1 - t, -1, ED_P) % ED_P)


def ed_times(n, point):
    result = (0, 1)
    for bit in format(n, "b"):
        result = ed_add(ed_add(result, result), point if bit == "1" else (0, 1))
    return result


def ed_verify(key, message, signature):
    r, s = signature[:32], int.from_bytes(signature[32:], "little")
    k = int.from_bytes(hashlib.sha512(r + key + message).digest(), "little") % ED_ORDER
    return (len(signature) == 64 and s < ED_ORDER
            and ed_times(s, ed_decode(ED_BASE)) == ed_add(ed_decode(r), ed_times(k, ed_decode(key))))


def unbase64(string):
    return base64.b64decode(string, validate=True)


def tree_root(leaf, index, size, path):
    """The root of a tree of size leaves, from the leaf at index and its path, lowest first."""
    require(index < size and (size == 1) == (not path), "RFC 6962, 2.1.1", "a path does not fit its tree")
    if size == 1:
        return sha256(b"\0", leaf)
    left = 2**(variables(size) - 1)
    if index < left:
        return sha256(b"\1", tree_root(leaf, index, left, path[:-1]), path[-1])
    return sha256(b"\1", path[-1], tree_root(leaf, index - left, size - left, path[:-1]))


def parse_key(text):
    name, key_id, key = text.strip().split("+", 2)
    key_id, key = bytes.fromhex(key_id), unbase64(key)
    require(len(key) == 33 and key[0] == 1 and key_id == sha256(name.encode(), b"\n", key)[:4],
            "log.md", "the key is malformed")
    return name, key_id, key[1:]


def has_signed(key_id, key, text, signatures):
    return any(each[:4] == key_id and ed_verify(key, text.encode(), each[4:]) for each in signatures)


def verify_inclusion(file, log_key, receipt_hash, seal, fingerprint, tenant=b"", receipt_format: int = 2):
    """Returns the checkpoint under which the log holds the receipt. The fingerprint may be None.
    Retired keys may follow the log's key, each after a comma."""
    names, key_ids, keys = zip(*map(parse_key, log_key.split(",")))
    require(len(set(key_ids)) == len(keys), "log.md", "one of the log's keys is given twice")
    parts = re.fullmatch(r"c2sp\.org/tlog-proof@v1\nextra (\S+)\nindex (0|[1-9][0-9]*)\n((?:\S{44}\n)*)\n"
                         r"((\S+)\n([1-9][0-9]*)\n(\S{44})\n)\n((?:— \S+ \S+\n)+)", file.decode())
    require(parts, "log.md", "the inclusion file is malformed")
    extra, index, path, checkpoint, origin, size, root, signature_lines = parts.groups()
    require(all(base64.b64encode(unbase64(each)).decode() == each for each in [extra, root] + path.split()),
            "log.md", "the inclusion file's base64 is not canonical")
    lines = chunks(signature_lines.split(), 3)
    signers = [i for i, name in enumerate(names)
               if has_signed(key_ids[i], keys[i], checkpoint, [unbase64(line[2]) for line in lines if line[1] == name])]
    require(signers, "log.md", "the log's key has not signed the checkpoint")
    require(re.fullmatch(re.escape(names[signers[0]]) + "(/[1-9][0-9]*-[0-9a-f]{16})?", origin),
            "log.md", "the checkpoint is of another log")

    extra = Reader(unbase64(extra), "log.md")
    log_entry, position, leaf = extra.take(104), extra.integer(), extra.prefixed()
    leaf_path = [extra.take(32) for _ in range(math.ceil(extra.left() / 32))]
    tag, _, _, seal_hash, leaves, leaves_root = struct.unpack("<20sQQ32sI32s", log_entry)
    require(tag == b"sliceproof entry v1\n", "log.md", "the extra data does not begin with an entry")
    require(tree_root(log_entry, int(index), int(size), [unbase64(line) for line in path.split()]) == unbase64(root),
            "log.md", "the entry is not under the checkpoint")
    require(tree_root(leaf, position, leaves, leaf_path) == leaves_root, "log.md", "the leaf is not under the entry")
    require(leaf[:-96] == b"sliceproof result v1\n" and leaf[-32:] == receipt_hash,
            "log.md", "the leaf is not this receipt's")
    require(leaf_path[0] == sha256(b"\0sliceproof owner v1\n", tenant) if leaves == 2**21 else receipt_format == 1,
            "log.md", "the log has the leaf under another tenant, or none")
    require(seal_hash == sha256(seal), "log.md", "the entry has another seal")
    require(fingerprint in (None, leaf[-64:-32]), "log.md", "the leaf is for another request")
    return {"origin": origin, "size": int(size), "retired_key": signers[0] > 0}


# ---- The whole check ----

@verify.rejecting_malformed()
def verify_claim(data, model, tenant=None, request=None, inclusion=None, log_key=None, expected_id: str | None = None):
    """Returns what verify.verify does, and more. request and inclusion are the bytes of files."""
    result, receipt, fingerprint = verify.verify(data, model, tenant), verify.parse_receipt(data), None
    require(expected_id in (None, result["id"]), "section 3, step 4", "the receipt is for another ID")
    if request is not None:
        fingerprint, result["saturated_inputs"] = verify_request(receipt, verify.parse_card(receipt.card), request, expected_id or "")
    require((inclusion is None) == (log_key is None), "log.md", "an inclusion file and the log's key go together")
    if inclusion is not None:
        receipt_hash = sha256(sha256(receipt.card), receipt.body)
        result["checkpoint"] = verify_inclusion(inclusion, log_key, receipt_hash, receipt.seal, fingerprint, receipt.tenant, receipt.format)
    return result


if __name__ == "__main__":
    parser = verify.argument_parser()
    parser.add_argument("--id", dest="expected_id", metavar="ID", help="the ID that it must be for, which for a job's line is JOB/ID")
    parser.add_argument("--request", type=verify.read_file, help="the request that it must be for")
    parser.add_argument("--inclusion", type=verify.read_file, help="the proof that the network's log holds it")
    parser.add_argument("--log-key", help="the log's key, from your own records, and after commas any retired ones")
    verify.run(parser, verify_claim)
