//go:build js && wasm

// Command wasm is package receipt's verifier, for the regulator's page. It defines
// one JavaScript function,
//
//	sliceproofVerify(receipt: Uint8Array, model: string, request: Uint8Array | null): string
//
// which returns a verdict as JSON. The page only puts that into words.
package main

import (
	"encoding/json"
	"errors"
	"syscall/js"

	"github.com/sliceproof/sliceproof/receipt"
)

type verdict struct {
	// Kind is "verified" or "unpinned", with a Result, or else the reason that
	// there is none.
	Kind   string          `json:"kind"`
	Detail string          `json:"detail,omitempty"`
	Result *receipt.Result `json:"result,omitempty"`
}

func main() {
	js.Global().Set("sliceproofVerify", js.FuncOf(func(_ js.Value, args []js.Value) any {
		text, _ := json.Marshal(verify(bytesOf(args[0]), args[1].String(), bytesOf(args[2])))
		return string(text)
	}))
	select {}
}

func bytesOf(array js.Value) []byte {
	if array.IsNull() {
		return nil
	}
	b := make([]byte, array.Length())
	js.CopyBytesToGo(b, array)
	return b
}

func verify(file []byte, model string, request []byte) verdict {
	named, err := receipt.NamedModel(file)
	if err != nil {
		return verdict{Kind: "malformed", Detail: err.Error()}
	}
	expect := receipt.Expect{Model: named}
	if model != "" {
		if expect.Model, err = receipt.ParseDigest(model); err != nil {
			return verdict{Kind: "bad-commitment", Detail: err.Error()}
		}
	}
	if request != nil {
		if expect.Request, err = receipt.ParseRequest(request); err != nil {
			return verdict{Kind: "bad-request", Detail: err.Error()}
		}
	}
	result, err := receipt.Verify(file, expect)
	switch {
	case err == nil && model == "":
		return verdict{Kind: "unpinned", Result: result}
	case err == nil:
		return verdict{Kind: "verified", Result: result}
	case errors.Is(err, receipt.ErrMismatch) && expect.Model != named:
		return verdict{Kind: "other-model", Detail: err.Error()}
	case errors.Is(err, receipt.ErrMismatch):
		return verdict{Kind: "other-request", Detail: err.Error()}
	case errors.Is(err, receipt.ErrProof):
		return verdict{Kind: "false", Detail: err.Error()}
	}
	return verdict{Kind: "malformed", Detail: err.Error()}
}
