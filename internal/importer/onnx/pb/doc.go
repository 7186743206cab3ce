// Package pb holds the messages of onnx.proto, as protoc-gen-go writes them. See ../generate.py.
package pb
