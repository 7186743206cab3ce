// Package pb holds the messages of onnx.proto, as protoc-gen-go writes them. It promises nothing about
// their contents, which package onnx checks. See ../generate.py.
package pb
