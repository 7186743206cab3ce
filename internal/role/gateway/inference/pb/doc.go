// Package pb has the Open Inference Protocol's gRPC messages, which ../generate.py writes.
//
// It promises the field numbers that tritonclient uses. It imports nothing of the project.
package pb
