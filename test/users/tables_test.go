package users

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/e2e"
)

func (u *users) columnsByName(t *testing.T) {
	var named, reversed struct{ Commitment receipt.Digest }
	u.Run(t, 0, nil, "model generate three.onnx --layers 2 --inputs 3")
	u.Run(t, 0, &named, "model publish three.onnx --name three --slices 1 --columns amount,age,days --activate --dir cluster")
	submit := func(code int, name, table string, pins ...any) (outputs []receipt.Tensor) {
		u.write(t, name+".csv", []byte(table))
		u.Run(t, code, nil, append([]any{"submit", name + ".csv", "--name three --dir cluster --tenant insurer-02 --out", name, "--model", named.Commitment}, pins...)...)
		if code != 0 {
			return nil
		}
		var line struct{ Outputs []receipt.Tensor }
		e2e.Check(t, json.Unmarshal(u.Read(name+"/results.jsonl"), &line))
		return line.Outputs
	}
	want := submit(0, "plain", "amount,age,days\n1.5,0,-1\n")
	if got := submit(0, "saved", "\ufeffClaims;;\r\nDays; Age;AMOUNT\r\n-1;0;1,5\r\n;;\r\n"); !reflect.DeepEqual(got, want) {
		t.Errorf("another order gives %v, and not %v", got, want)
	}
	if other := submit(0, "other", "days,age,amount\n1.5,0,-1\n"); reflect.DeepEqual(other, want) {
		t.Error("the model can't tell its columns apart")
	}

	// A version that has the same shape and another order never scores a table that was read for this one,
	// even if the job has begun.
	const begun = "id,amount,age,days\nbegun,1.5,0,-1\n"
	submit(0, "begun", begun)
	u.Run(t, 0, &reversed, "model publish three.onnx --name three --slices 1 --columns days,age,amount --activate --dir cluster")
	submit(1, "both", begun, "--model", reversed.Commitment)
	e2e.Check(t, os.Remove(u.Path("begun/receipts.jsonl"))) // as if it had been killed before any result
	submit(0, "begun", begun, "--model", reversed.Commitment)
	submit(1, "begun", begun+"reordered,1.5,0,-1\n", "--model", reversed.Commitment)
	if code, _ := u.Call(u.Layout.Tenants["insurer-02"], "GET", u.Layout.Gateways[0]+"/v1/requests/reordered", ""); code != 404 {
		t.Errorf("the claim was accepted for the other order: %d", code)
	}
}

func (u *users) verifierPageAndFrozenReceipts(t *testing.T) {
	if os.Getenv("SLICEPROOF_CHROMIUM") == "" {
		t.Skip("needs SLICEPROOF_CHROMIUM and make wasm, which make test provides")
	}
	u.Run(t, 0, nil, "page")
	url, folder := "file://"+u.Path("verify.html"), e2e.Must(filepath.Abs("../../receipt/testdata/format-1"))
	for name, model := range map[string]string{"perceptron": "perceptron", "salted": "perceptron", "trees": "trees"} {
		card := e2e.Must(os.ReadFile(filepath.Join(folder, model+".card.json")))
		page := openTab(t, url, url, 900)
		page.drop(filepath.Join(folder, name+".receipt"), filepath.Join(folder, name+".request.json"))
		page.await("#verdict", "Not yet verified")
		page.enter("#model", receipt.Digest(sha256.Sum256(card)).String())
		page.await("#verdict", "Verified", "the input in "+name)
		if bytes.Contains(card, []byte("vocabulary")) {
			page.await("#verdict", "a category that the model doesn't know at", "area")
		}
	}
	page, model := openTab(t, url, url, 900), filepath.Join(folder, "../format-2/reasons")
	page.drop(model + ".receipt")
	page.enter("#model", receipt.Digest(sha256.Sum256(e2e.Must(os.ReadFile(model+".card.json")))).String())
	page.await("#verdict", "Verified", "Top reasons", `"Größe" +0.456, "rate" +0.0936, "where, and <what>" +0.00693`)
}
