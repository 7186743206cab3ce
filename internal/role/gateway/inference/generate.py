"""Writes pb/inference.pb.go: the Open Inference Protocol's messages, from the tritonclient of requirements-test.txt.

Run it in this folder. It hands protoc-gen-go a descriptor, so it needs no protoc."""

import subprocess
from pathlib import Path

from google.protobuf.compiler import plugin_pb2
from tritonclient.grpc import service_pb2

CALLS = ("ServerLive", "ServerReady", "ServerMetadata", "ModelReady", "ModelMetadata", "ModelInfer")
MESSAGES = ["InferParameter", "InferTensorContents", *(call + side for call in CALLS for side in ("Request", "Response"))]

request = plugin_pb2.CodeGeneratorRequest(file_to_generate=["inference.proto"])
file = request.proto_file.add(name="inference.proto", package="inference", syntax="proto3")
file.options.go_package = "github.com/sliceproof/sliceproof/internal/role/gateway/inference/pb"
for name in MESSAGES:
    service_pb2.DESCRIPTOR.message_types_by_name[name].CopyToProto(file.message_type.add())
answer = subprocess.check_output(["go", "run", "google.golang.org/protobuf/cmd/protoc-gen-go"], input=request.SerializeToString())
Path("pb/inference.pb.go").write_text(plugin_pb2.CodeGeneratorResponse.FromString(answer).file[0].content)
