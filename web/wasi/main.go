//go:build wasip1

// Command wasi is package verdict, for any host of WebAssembly. README.md says how a host calls it.
// Build it with -buildmode=c-shared, so that it stays alive between calls and remembers the seals that it has verified.
package main

import (
	"runtime/debug"
	"unsafe"

	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/web/wasi/session"
)

var (
	current       session.Session
	input, output []byte
)

// longest is the size of the longest file of any kind. A host need read only one byte more, to have a longer file refused.
//
//go:wasmexport longest
func longest() uint32 { return max(receipt.MaxSize, receipt.MaxRequestSize) }

// room returns the address at which the host writes a question and then a receipt, of that size together.
//
//go:wasmexport room
func room(size uint32) unsafe.Pointer {
	if uint32(cap(input)) < size {
		input = make([]byte, size)
	}
	input = input[:size]
	return unsafe.Pointer(unsafe.SliceData(input))
}

// verify returns the verdict's address in the upper half, and its size in the lower.
//
//go:wasmexport verify
func verify(questionSize uint32) uint64 {
	output = current.Answer(input[:questionSize], input[questionSize:])
	return uint64(uintptr(unsafe.Pointer(unsafe.SliceData(output))))<<32 | uint64(len(output))
}

func init() { debug.SetGCPercent(400) } // since the heap is small, and a collection takes as long as a hundred receipts

func main() {}
