"""The part of docs/protocol.md, section 3, that is computed and not proved: a request's codes, and a result's values.

What a receipt proves is a relation between bytes, called codes. The card's ports say how a request's values become
codes, and how codes become the values of a result. verify.py uses this file for both. It has no cryptography but the
SHA-256 of the raw digest.
"""

import hashlib
import json
import math
import re
import struct


class Refused(Exception):
    """The request is not one that the card accepts."""


def require(condition, reason):
    if not condition:
        raise Refused(reason)


def parse_card(data):
    """A card spells negative zero -0, which Python would read as the integer 0."""
    return json.loads(data, parse_int=lambda digits: -0.0 if digits == "-0" else int(digits))


# ---- Stages ----

FLOAT32_MAX = (2 - 2**-23) * 2.0**127


def fl(x):
    """Rounds to float32."""
    if abs(x) >= (2 - 2**-24) * 2.0**127:
        return math.copysign(math.inf, x)
    return struct.unpack("<f", struct.pack("<f", x))[0]


def clamp(x, low, high):
    return low if x < low else high if x > high else x


def to_whole(rounding):
    """Makes one of Python's roundings behave as in IEEE 754, which keeps infinities, NaN and the sign of zero."""
    return lambda x: math.copysign(rounding(x), x) if math.isfinite(x) else x


def divide(x, y):
    return x / y if y != 0 else x * math.copysign(math.inf, y)


def maximum(x, y):
    if math.isnan(x) or math.isnan(y):
        return math.nan
    return max(x, y, key=lambda v: (v, math.copysign(1, v)))


def exp(d):
    x, y = clamp(d, -200, 200) / 1024, 1.0
    for n in range(12, 0, -1):
        y = 1 + y * x / n
    for _ in range(10):
        y = y * y
    return y


def ln(x):
    if not 0 < x < math.inf:
        return -math.inf if x == 0 else x if x > 0 else math.nan
    m, e = math.frexp(x)
    if m < math.sqrt(2) / 2:
        m, e = 2 * m, e - 1
    t, s = (m - 1) / (m + 1), 0.0
    for n in range(21, 0, -2):
        s = 2 / n + s * t * t
    return e * 0.6931471805599453 + s * t


def entry(entries, position, otherwise):
    return entries[math.floor(position)] if 0 <= position < len(entries) else otherwise


def add_up(x, rounded=float):
    """Adds from left to right, which Python's sum does not promise for floats."""
    total = 0.0
    for value in x:
        total = rounded(total + value)
    return total


ELEMENTWISE = {
    "Copy": float, "Abs": abs, "Round": to_whole(round), "Trunc": to_whole(math.trunc), "Floor": to_whole(math.floor),
    "Sqrt": lambda x: math.sqrt(x) if x >= 0 else math.nan, "Exp": exp, "Log": ln,
    "Add": lambda x, y: x + y, "Sub": lambda x, y: x - y, "Mul": lambda x, y: x * y, "Div": divide,
    "Max": maximum, "Min": lambda x, y: -maximum(-x, -y),
    "Less": lambda x, y: float(x < y), "Equal": lambda x, y: float(x == y),
    "Where": lambda x, y, z: z if x == 0 else y,
}


def run_group(op, x, rounded):
    """The last three rows of the table of stages, on one run of neighbours."""
    if op == "Sum":
        return [add_up(x, rounded)]
    greatest = math.nan if any(map(math.isnan, x)) else max(x)
    if op == "ArgMax":
        return [-1 if math.isnan(greatest) else x.index(greatest)]
    require(op in ("Softmax", "LogSoftmax"), f"the card has the unknown stage {op}")
    d = [value - greatest for value in x]
    total = add_up(map(exp, d))
    return [exp(each) / total if op == "Softmax" else each - ln(total) for each in d]


def run_stage(stage, operands, rounded):
    op, values, group, x = stage["op"], [float(v) for v in stage.get("values", [])], stage.get("group", 0), operands[0]
    if op in ELEMENTWISE:
        if values:
            operands = operands + [[rounded(value) for value in values for _ in range(group or 1)]]
        length = max(map(len, operands))
        return [ELEMENTWISE[op](*each) for each in zip(*(v * (length // len(v)) for v in operands), strict=True)]
    if op == "Constant":
        return values
    if op == "Concat":
        return [value for operand in operands + [values] for value in operand]
    if op == "Pick":
        return [x[math.floor(j)] for j in values]
    if op == "Label":
        return [entry(values, position, 0) for position in x]
    if op == "Find":
        return [values.index(value) if value in values else len(values) for value in x]
    size = group or len(x)
    return [result for i in range(0, len(x), size) for result in run_group(op, x[i:i + size], rounded)]


def run_stages(stages, given):
    vectors = [[float(value) for value in given]]
    for stage in stages:
        rounded = float if stage.get("double") else fl
        operands = [[rounded(value) for value in vectors[k]] for k in stage.get("in") or [-1]]
        vectors.append([rounded(result) for result in run_stage(stage, operands, rounded)])
    return vectors[-1]


# ---- The request and its codes ----

FLOATS = ("FP32", "FP64")
INTEGERS = {"BOOL": (0, 1), "UINT8": (0, 255), "INT8": (-128, 127), "INT32": (-2**31, 2**31 - 1),
            "INT64": (1 - 2**53, 2**53 - 1)}


class Members(tuple):
    """A JSON object as its (name, value) pairs, in which a name that is given twice still shows."""


def has_salt(value):
    if isinstance(value, Members):
        return any(name.casefold() in ("salt", "parameters.salt") or has_salt(each) for name, each in value)
    return isinstance(value, list) and any(map(has_salt, value))


def fields(members, **types):
    """The named fields of an object, less those that are null. Step 4 refuses what others might read differently."""
    require(isinstance(members, Members), "the request lacks an object where it needs one")
    found = {}
    for name, value in members:
        if name.casefold() not in types:
            require(not has_salt(Members([(name, value)])), "a salt is misplaced")
            continue
        require(name in types and name not in found, f"{name!a} is given twice, or in another case")
        require(value is None or type(value) is types[name], f"{name} has the wrong type")
        found[name] = value
    return {name: value for name, value in found.items() if value is not None}


def parse_request(data):
    """Returns a request file's ID, salt and tensors."""
    members = json.loads(data.decode(), object_pairs_hook=Members,
                         parse_constant=lambda name: require(False, f"{name} is not JSON"))
    json.dumps(members, ensure_ascii=False).encode()  # This fails on a lone surrogate.
    request = fields(members, id=str, model=str, commitments=list, inputs=list, parameters=Members)
    if "commitments" in dict(members):
        commitments = request.get("commitments", [])
        require(1 <= len(commitments) <= 256 and all(re.fullmatch("[0-9a-fA-F]{64}", each) for each in commitments),
                "the request's commitments are malformed")
    salt = fields(request.get("parameters", Members()), salt=str).get("salt", "")
    require(re.fullmatch("([0-9a-fA-F]{2}){0,1024}", salt), "the salt is not at most 1,024 bytes in hex")
    tensors = [fields(each, name=str, shape=list, datatype=str, data=list) for each in request["inputs"]]
    return request.get("id", ""), bytes.fromhex(salt), tensors


def input_value(datatype, value):
    """A value of a request's data, as a string or a float64."""
    if datatype == "BYTES":
        require(type(value) is str, "a value is not a string")
        return value
    if value is None and datatype in FLOATS:
        return math.nan
    require(type(value) in (int, float) or type(value) is bool and datatype == "BOOL", "a value is not a number")
    value = fl(float(value)) if datatype == "FP32" else float(value)
    require(math.isfinite(value), "a value is not finite")
    if datatype not in FLOATS:
        least, greatest = INTEGERS[datatype]
        require(value.is_integer() and least <= value <= greatest, f"a value does not fit {datatype}")
    return value + 0.0  # This turns -0 into 0.


def input_values(ports, tensors):
    """The values of each input, by its name."""
    require(sorted(tensor.get("name", "") for tensor in tensors) == sorted(port["name"] for port in ports),
            "the request does not have the card's inputs")
    tensors, values = {tensor.get("name", ""): tensor for tensor in tensors}, {}
    for port in ports:
        name, tensor = port["name"], tensors[port["name"]]
        shape, data = tensor.get("shape", []), tensor["data"]
        require(tensor["datatype"] == port["datatype"], f"{name!a} has another datatype")
        require(shape == port["shape"] and all(type(size) is int for size in shape), f"{name!a} has another shape")
        require(len(data) == math.prod(shape), f"{name!a} has too many values, or too few")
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
                parts.append(struct.pack("<Q", 0x7ff8000000000000) if math.isnan(value) else struct.pack("<d", value))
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
        require(-reading["rows"] <= v < reading["rows"], "an index is outside its table")
        return digits(int(v) % reading["rows"], reading["rows"] - 1, 128), False
    if reading.get("scale"):
        require(not math.isnan(v), "a value is missing")
        number = to_whole(round)(fl(fl(v) / fl(reading["scale"]))) + zero
        return digits(int(clamp(number, 0, greatest)), greatest, 256), not 0 <= number <= greatest
    require(v.is_integer() and 0 <= v + zero <= greatest, "a value is outside its range")
    return digits(int(v) + zero, greatest, 256), False


def input_codes(ports, values):
    """Returns the request's codes, and the names of the inputs in whose readings a value has saturated."""
    codes, saturated, given = [], [], []
    for port in ports:
        vocabulary = port.get("vocabulary", [])
        for value in values[port["name"]]:
            if isinstance(value, str):
                value = vocabulary.index(value) if value in vocabulary else len(vocabulary)
            given.append(value)
        if port.get("joined"):
            continue
        implied = {"FP32": {"scale": port.get("scale"), "zero": port.get("zero", 0)}, "INT8": {"zero": 128}}
        for reading in port.get("readings") or [implied.get(port["datatype"], {})]:
            taken = [given[column] for column in reading.get("columns") or range(len(given))]
            for v in run_stages(reading.get("stages", []), taken):
                its_codes, has_saturated = read_value(reading, v)
                codes += its_codes
                if has_saturated and port["name"] not in saturated:
                    saturated.append(port["name"])
        given = []
    return bytes(codes), saturated


# ---- The outputs ----

def code_count(port):
    return 0 if port.get("joined") else port.get("codes") or math.prod(port["shape"])


def output_values(port, codes):
    datatype, tables = port["datatype"], port.get("tables")
    if port.get("codes") or port.get("joined"):
        values = run_stages(port.get("stages", []), codes)
    elif datatype != "FP32":
        values = [code - 128 if datatype == "INT8" else code for code in codes]
    elif tables:
        values = [tables[i % len(tables)][code] for i, code in enumerate(codes)]
    else:
        values = [(code - port.get("zero", 0)) * fl(port["scale"]) for code in codes]
    values = [clamp(float(value), -FLOAT32_MAX, FLOAT32_MAX) for value in values]
    if datatype == "BYTES":
        return [entry(port.get("vocabulary", []), value, "") for value in values]
    values = [0.0 if math.isnan(value) else (fl(value) if datatype == "FP32" else value) + 0.0 for value in values]
    if datatype == "BOOL":
        return [bool(value) if value in (0, 1) else value for value in values]
    return [int(value) if datatype in INTEGERS and value.is_integer() else value for value in values]


def outputs(ports, all_codes):
    codes, result = b"", []
    for port in ports:
        if not port.get("joined"):
            codes, all_codes = all_codes[:code_count(port)], all_codes[code_count(port):]
        data = output_values(port, codes)
        result.append({"name": port["name"], "shape": port["shape"], "datatype": port["datatype"], "data": data})
    return result
