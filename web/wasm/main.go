//go:build js && wasm

// Command wasm is package verdict, for the regulator's page and for web/npm. It defines one JavaScript function,
//
//	sliceproofVerify(receipt: Uint8Array, question: {model?, tenant?, id?, inputCommitment?, logKey?, witness?: string, loggedBefore?: number, request?, inclusion?: Uint8Array}): string
//
// which returns a verdict as JSON. loggedBefore is in milliseconds since 1970. A field that is null or undefined is not checked.
package main

import (
	"encoding/json"
	"syscall/js"
	"time"

	"github.com/sliceproof/sliceproof/internal/tool/verdict"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

func main() {
	js.Global().Set("sliceproofVerify", js.FuncOf(func(_ js.Value, args []js.Value) any {
		text, _ := json.Marshal(judge(args[0], args[1]))
		return string(text)
	}))
	select {}
}

func judge(file, question js.Value) verdict.Verdict {
	request, inclusion := question.Get("request"), question.Get("inclusion")
	if isOver(file, receipt.MaxSize) || isOver(request, receipt.MaxRequestSize) || isOver(inclusion, logproof.MaxInclusionSize) {
		return verdict.TooLong
	}
	text := func(name string) *string {
		if value := question.Get(name); isGiven(value) {
			return new(value.String())
		}
		return nil
	}
	q := verdict.Question{
		Receipt: bytesOf(file), Request: bytesOf(request), Inclusion: bytesOf(inclusion),
		Model: text("model"), Tenant: text("tenant"), ID: text("id"), InputCommitment: text("inputCommitment"),
	}
	if key := text("logKey"); key != nil {
		q.LogKey = *key
	}
	if key := text("witness"); key != nil {
		q.Witnesses = []string{*key}
	}
	if before := question.Get("loggedBefore"); isGiven(before) {
		q.LoggedBefore = new(time.UnixMilli(int64(before.Float())).UTC())
	}
	return verdict.Judge(new(receipt.Verifier), q)
}

func isGiven(value js.Value) bool { return !value.IsNull() && !value.IsUndefined() }

func isOver(array js.Value, most int) bool { return isGiven(array) && array.Length() > most }

func bytesOf(array js.Value) []byte {
	if !isGiven(array) {
		return nil
	}
	b := make([]byte, array.Length())
	js.CopyBytesToGo(b, array)
	return b
}
