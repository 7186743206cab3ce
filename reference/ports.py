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

FIELDS = ("id", "inputs", "parameters", "salt", "name", "shape", "datatype", "data")
FLOATS = ("FP32", "FP64")


def parse_request(data):
    """Step 4 refuses a file that other programs might read differently."""
    salts = []

    def to_object(pairs):
        names = [name.casefold() for name, _ in pairs]
        require(len(set(names)) == len(names), "the request gives a field twice")
        require(all(name in FIELDS or name.casefold() not in FIELDS for name, _ in pairs), "the request spells a field in another case")
        salts.extend(name for name in names if name == "salt")
        return dict(pairs)

    request = json.loads(data.decode(), object_pairs_hook=to_object)
    json.dumps(request, ensure_ascii=False, allow_nan=False).encode()  # This fails on a lone surrogate, or on NaN.
    require(len(salts) == ("salt" in request.get("parameters", {})), "a salt is misplaced")
    return request


def flatten(data):
    return [value for each in data for value in flatten(each)] if isinstance(data, list) else [data]


def input_value(datatype, value):
    """A value of a request's data, as a string or a float64."""
    if datatype == "BYTES" or datatype == "BOOL":
        require(type(value) is (str if datatype == "BYTES" else bool), f"a value is not {datatype}")
        return value if datatype == "BYTES" else float(value)
    if value is None and datatype in FLOATS:
        return math.nan
    require(type(value) in (int, float), "a value is not a number")
    if datatype in FLOATS:
        value = fl(float(value)) if datatype == "FP32" else float(value)
        require(math.isfinite(value), "a value is not finite")
    else:
        bits = int(datatype.removeprefix("U").removeprefix("INT"))
        least = 0 if datatype.startswith("U") else -2**(bits - 1)
        require(value == int(value) and least <= value < least + 2**bits and abs(value) < 2**53, f"a value is not {datatype}")
    return value + 0.0  # This also turns -0 into 0.


def input_values(ports, request):
    """The values of each input, by its name."""
    tensors = {tensor["name"]: tensor for tensor in request["inputs"]}
    require(len(request["inputs"]) == len(ports) and set(tensors) == {port["name"] for port in ports}, "the request does not have the card's inputs")
    values = {}
    for port in ports:
        tensor = tensors[port["name"]]
        data = flatten(tensor["data"])
        require(tensor["datatype"] == port["datatype"] and tensor["shape"] == port["shape"]
                and len(data) == math.prod(port["shape"]), f"{port['name']} is not as the card has it")
        values[port["name"]] = [input_value(port["datatype"], value) for value in data]
    return values


def prefixed(data):
    return struct.pack("<I", len(data)) + data


def raw_digest(ports, values, salt):
    require(re.fullmatch("([0-9a-fA-F]{2})*", salt), "the salt is not hex")
    parts = [b"sliceproof raw digest", prefixed(bytes.fromhex(salt))]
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
        plain = {"scale": port.get("scale"), "zero": 128 if port["datatype"] == "INT8" else port.get("zero", 0)}
        for reading in port.get("readings") or [plain]:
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
    values = [0.0 if math.isnan(value) else clamp(value, -FLOAT32_MAX, FLOAT32_MAX) for value in values]
    if datatype == "BYTES":
        return [entry(port.get("vocabulary", []), value, "") for value in values]
    if datatype in FLOATS:
        return [(fl(value) if datatype == "FP32" else value) + 0.0 for value in values]
    return [bool(value) if datatype == "BOOL" else int(value) for value in values]


def outputs(ports, all_codes):
    codes, result = b"", []
    for port in ports:
        if not port.get("joined"):
            codes, all_codes = all_codes[:code_count(port)], all_codes[code_count(port):]
        data = output_values(port, codes)
        result.append({"name": port["name"], "shape": port["shape"], "datatype": port["datatype"], "data": data})
    return result
