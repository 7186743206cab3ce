"""Writes pb/onnx.pb.go and operators.json from the onnx and onnxruntime of requirements-test.txt.

Run it in this folder after upgrading either. With --operators it only prints the second file."""

import json
import subprocess
import sys
from pathlib import Path

import onnx
import onnxruntime
from google.protobuf.compiler import plugin_pb2
from onnxruntime.capi.onnxruntime_pybind11_state import get_all_operator_schema

DOMAINS = ("", "ai.onnx.ml", "com.microsoft")
PACKAGE = "github.com/sliceproof/sliceproof/internal/ml/importer/onnx/pb"
TYPES = {f"tensor({name.lower()})": number for name, number in onnx.TensorProto.DataType.items()}


def messages():
    """Runs protoc-gen-go on the descriptor of onnx.proto, which needs no protoc."""
    request = plugin_pb2.CodeGeneratorRequest()
    file = request.proto_file.add()
    onnx.ModelProto.DESCRIPTOR.file.CopyToProto(file)
    file.name, file.options.go_package = "onnx.proto", PACKAGE
    request.file_to_generate.append(file.name)
    plugin = ["go", "run", "google.golang.org/protobuf/cmd/protoc-gen-go"]
    out = subprocess.run(plugin, input=request.SerializeToString(), stdout=subprocess.PIPE, check=True).stdout
    return plugin_pb2.CodeGeneratorResponse.FromString(out).file[0].content


def loads(domain, version, ir_version=7):
    value = [onnx.helper.make_tensor_value_info(name, onnx.TensorProto.FLOAT, [1]) for name in "xy"]
    graph = onnx.helper.make_graph([onnx.helper.make_node("Relu", ["x"], ["y"])], "g", value[:1], value[1:])
    opsets = [onnx.helper.make_opsetid(*entry) for entry in ({"": 13} | {domain: version}).items()]
    try:
        model = onnx.helper.make_model(graph, opset_imports=opsets, ir_version=ir_version)
        return bool(onnxruntime.InferenceSession(model.SerializeToString()))
    except Exception:
        return False


def signature(schema):
    def parameters(formals):
        marks = {"Single": "", "Optional": "?", "Variadic": "*"}
        return [(p.typeStr if p.isHomogeneous or p.option.name != "Variadic" else "") + marks[p.option.name] for p in formals]

    types = {p.typeStr: sum(1 << TYPES[t] for t in p.types if t in TYPES) for p in schema.inputs + schema.outputs}
    entry = {
        "domain": schema.domain,
        "op": schema.name,
        "since": schema.since_version,
        "removed": schema.deprecated,
        "in": parameters(schema.inputs),
        "out": parameters(schema.outputs),
        "types": types,
        "attributes": {name: int(a.type) for name, a in sorted(schema.attributes.items())},
        "required": sorted(name for name, a in schema.attributes.items() if a.required),
    }
    return json.dumps({key: value for key, value in entry.items() if value}, separators=(",", ":"))


def operators():
    schemas = [s for s in get_all_operator_schema() if s.domain in DOMAINS]
    newest = {d: max(s.since_version for s in schemas if s.domain == d) for d in DOMAINS}
    latest = {d: next(v for v in range(newest[d], 0, -1) if loads(d, v)) for d in DOMAINS}
    ir_version = next(v for v in range(onnx.IR_VERSION, 0, -1) if loads("", 13, v))
    schemas = sorted((s for s in schemas if s.since_version <= latest[s.domain]), key=lambda s: (s.domain, s.name, s.since_version))
    head = f'"runtime":"{onnxruntime.__version__}","irVersion":{ir_version},"latest":{json.dumps(latest)}'
    return "{" + head + ',"signatures":[\n' + ",\n".join(map(signature, schemas)) + "\n]}\n"


if __name__ == "__main__":
    onnxruntime.set_default_logger_severity(4)
    if sys.argv[1:] == ["--operators"]:
        sys.stdout.write(operators())
    else:
        Path("operators.json").write_text(operators())
        Path("pb/onnx.pb.go").write_text(messages())
