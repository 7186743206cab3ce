package store_test

import (
	"bytes"
	"encoding/hex"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// An archive outlives the release that wrote it, so this example may never change. The bytes must
// come out the same too, since an audit encodes a segment again to find its head.
func TestTheExampleOfVersionOne(t *testing.T) {
	header := func(id string) store.Header {
		return store.Header{
			Key: store.Key{Tenant: "insurer-01", ID: id}, ModelName: "fraud",
			Model: store.Digest{1}, InputCommitment: store.Digest{2}, Fingerprint: store.Digest{3},
		}
	}
	batch := receipt.Batch{
		Rows: 4, Slices: 2, Seed: store.Digest{4}, PaddingOutput: []byte{5}, Proof: []byte("a seal"),
		Entries: []receipt.Entry{{Tenant: "insurer-01", ID: "claim-1", Output: []byte{6}}},
	}
	want := &store.Segment{
		Number: 7, Parent: store.Digest{8}, Time: time.Date(2027, 1, 2, 3, 4, 5, 6, time.UTC),
		Incarnation: store.Incarnation{Counter: 9, ID: 10}, Seed: store.Digest{11}, Payload: batch.Bytes(), Format1: true,
		Outcomes: []store.Outcome{{Header: header("claim-1")}, {Header: header("claim-2"), Row: 1, Failure: "too late"}},
	}
	text, err := os.ReadFile("testdata/segment-1.txt")
	if err != nil {
		t.Fatal(err)
	}
	example, _ := hex.DecodeString(strings.Join(strings.Fields(string(text)), ""))
	if data, _ := want.Encode(); !bytes.Equal(data, example) {
		t.Fatalf("the example is now encoded as %x", data)
	}
	if got, err := store.ParseSegment(example); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("the example is read as %+v: %v", got, err)
	}
	if parent, err := store.ParseParent(example); err != nil || parent != want.Parent {
		t.Errorf("its parent is read as %x: %v", parent, err)
	}
	example[0] = 3
	if _, err := store.ParseSegment(example); err == nil {
		t.Error("a segment of a later version was read")
	}
}
