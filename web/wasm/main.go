//go:build js && wasm

// Command wasm is package receipt's verifier, for the regulator's page and for web/npm. It defines
// one JavaScript function,
//
//	sliceproofVerify(receipt: Uint8Array, model: string, request: Uint8Array | null,
//		inclusion: Uint8Array | null, logKey: string, id?: string): string
//
// which returns a verdict as JSON. The page only puts that into words. A job's line matches its receipt only with the id, JOB/ID,
// or if that argument is left out.
package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"syscall/js"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

type verdict struct {
	// Kind is "verified" or "unpinned", with a Result, or else the reason that
	// there is none.
	Kind   string          `json:"kind"`
	Detail string          `json:"detail,omitempty"`
	Result *receipt.Result `json:"result,omitempty"`
	// Unsalted says that a request which does not match has no salt.
	Unsalted bool `json:"unsalted,omitempty"`
	// Logged is set if an inclusion file was given, and holds.
	Logged *logproof.Logged `json:"logged,omitempty"`
}

func main() {
	js.Global().Set("sliceproofVerify", js.FuncOf(func(_ js.Value, args []js.Value) any {
		for i, most := range map[int]int{0: receipt.MaxSize, 2: receipt.MaxRequestSize, 3: logproof.MaxInclusionSize} {
			if !args[i].IsNull() && args[i].Length() > most {
				text, _ := json.Marshal(verdict{Kind: "malformed", Detail: "a file is longer than any of its kind"})
				return string(text)
			}
		}
		file, request, inclusion := bytesOf(args[0]), textOf(args[2]), bytesOf(args[3])
		var id string
		if len(args) > 5 {
			id = args[5].String()
		} else if r, err := receipt.ParseUnverified(file); err == nil { // the page shows the whole ID
			id = r.Entry.ID
		}
		v := verify(file, args[1].String(), id, request)
		if v.Kind == "verified" && inclusion != nil {
			v = verifyInclusion(v, file, request, inclusion, args[4].String())
		}
		text, _ := json.Marshal(v)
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

// textOf reads a user's file as the commands do: a byte order mark decides its encoding.
func textOf(array js.Value) []byte {
	if array.IsNull() {
		return nil
	}
	text, _ := io.ReadAll(transform.NewReader(bytes.NewReader(bytesOf(array)), unicode.BOMOverride(transform.Nop))) // neither can fail
	return text
}

func verify(file []byte, model, id string, request []byte) verdict {
	named, err := receipt.NamedModel(file)
	if err != nil {
		return verdict{Kind: "malformed", Detail: err.Error()}
	}
	expect := receipt.Expect{Model: named, ID: id}
	if model != "" {
		if expect.Model, err = receipt.ParseDigest(model); err != nil {
			return verdict{Kind: "bad-commitment", Detail: err.Error()}
		}
	}
	if request != nil {
		if expect.Request, err = receipt.ParseScoredRequest(request); err != nil {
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
		return verdict{Kind: "other-request", Detail: err.Error(), Unsalted: request != nil && len(expect.Request.Salt) == 0}
	case errors.Is(err, receipt.ErrProof):
		return verdict{Kind: "false", Detail: err.Error()}
	}
	return verdict{Kind: "malformed", Detail: err.Error()}
}

// verifyInclusion takes the verdict on a receipt and a request that go together.
func verifyInclusion(v verdict, file, request, inclusion []byte, logKey string) verdict {
	key, err := logproof.ParseKey(logKey)
	if err != nil {
		return verdict{Kind: "bad-log-key"}
	}
	var fingerprint *receipt.Digest
	if request != nil {
		parsed, _ := receipt.ParseScoredRequest(request)
		fingerprint = new(parsed.Fingerprint())
	}
	v.Logged, err = key.VerifyReceipt(inclusion, file, fingerprint)
	if err != nil {
		return verdict{Kind: "not-logged", Detail: err.Error()}
	}
	return v
}
