package receipt

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// An example is the checked-in receipt. To write it anew:
//
//	go test ./internal/proof -run 'TestPinnedReceipt$' -update
type example struct {
	*Receipt
	file    []byte
	request *Request
	result  Result
}

func newExample() *example {
	e := &example{
		file:    must(os.ReadFile("testdata/example.receipt")),
		request: must(ParseRequest(must(os.ReadFile("testdata/example.request.json")))),
	}
	if err := json.Unmarshal(must(os.ReadFile("testdata/example.result.json")), &e.result); err != nil {
		panic(err)
	}
	e.Receipt = must(parse(must(PartsOf(slices.Clone(e.file))), e.result.Model, ParseCard))
	return e
}

func (e *example) verify(file []byte) error {
	_, err := Verify(file, Expect{Model: e.result.Model})
	return err
}

func TestTheCheckedInReceipt(t *testing.T) {
	e := newExample()
	got, err := Verify(e.file, Expect{e.result.Model, "insurer-01", "claim-2", e.request, &e.result.InputCommitment})
	if err != nil || !reflect.DeepEqual(*got, e.result) || got.SecurityBits < 100 {
		t.Error(got, err)
	}
	if !bytes.Equal(e.Bytes(), e.file) || !bytes.HasSuffix(e.file, e.Proof) || len(e.file) > 200<<10 {
		t.Error("the receipt is not encoded as it should be")
	}
}

func TestAReceiptForSomethingElse(t *testing.T) {
	for name, change := range map[string]func(*Expect){
		"model":                      func(e *Expect) { e.Model[31]++ },
		"no model":                   func(e *Expect) { e.Model = Digest{} },
		"tenant":                     func(e *Expect) { e.Tenant = "insurer-0" },
		"ID":                         func(e *Expect) { e.ID = "claim-20" },
		"input commitment":           func(e *Expect) { e.InputCommitment = new(Digest) },
		"the request's ID":           func(e *Expect) { e.Request.ID = "claim-3" },
		"one value":                  func(e *Expect) { e.Request.Inputs[1].Data[12]++ },
		"a saturated value":          func(e *Expect) { e.Request.Inputs[0].Data[4] = 1e6 },
		"a value with the same code": func(e *Expect) { e.Request.Inputs[0].Data[0] = 0.51 },
		"salt":                       func(e *Expect) { e.Request.Salt = append(e.Request.Salt, 0) },
		"no salt":                    func(e *Expect) { e.Request.Salt = nil },
	} {
		e := newExample()
		expect := Expect{Model: e.result.Model, Request: e.request}
		change(&expect)
		if _, err := Verify(e.file, expect); !errors.Is(err, ErrMismatch) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestARequestThatDoesNotFitIsNamed(t *testing.T) {
	e := newExample()
	e.request.Inputs = e.request.Inputs[:1]
	if _, err := Verify(e.file, Expect{Model: e.result.Model, Request: e.request}); !strings.HasSuffix(fmt.Sprint(err), `"x1" is missing`) {
		t.Error(err)
	}
}

func TestAJobsLineMatchesOnlyOnceItsWholeIDIsExpected(t *testing.T) {
	e := newExample()
	e.Entry.ID = "night/" + e.request.ID
	if _, err := e.checkRequest(e.request, ""); !strings.Contains(fmt.Sprint(err), `if you expect the ID "night/claim-2"`) {
		t.Error(err)
	}
	if _, err := e.checkRequest(e.request, e.Entry.ID); err != nil {
		t.Error(err)
	}
}

// alias adds P to the first element of some bytes, which is the same in the field.
func alias(b []byte) { binary.LittleEndian.PutUint32(b, binary.LittleEndian.Uint32(b)+field.P) }

// An edit is a change to a receipt's fields, and why the result must be refused.
type edit struct {
	change func(*Receipt)
	want   error
}

// tryEdits uses one Verifier that has seen the true receipt, so what it remembers of
// that must not vouch for any other.
func tryEdits(t *testing.T, edits map[string]edit) {
	var v Verifier
	for name, edit := range edits {
		e := newExample()
		expect := Expect{Model: e.result.Model}
		must(v.Verify(e.file, expect))
		edit.change(e.Receipt)
		if _, err := v.Verify(e.Bytes(), expect); !errors.Is(err, edit.want) {
			t.Errorf("%s: %v; want %v", name, err, edit.want)
		}
	}
}

func TestAnEditedLeaf(t *testing.T) {
	tryEdits(t, map[string]edit{
		"tenant":                  {func(r *Receipt) { r.Entry.Tenant = "insurer-02" }, ErrProof},
		"ID":                      {func(r *Receipt) { r.Entry.ID = "claim-3" }, ErrProof},
		"where the two are split": {func(r *Receipt) { r.Entry.Tenant, r.Entry.ID = "insurer-01c", "laim-2" }, ErrProof},
		"input":                   {func(r *Receipt) { r.Entry.InputCommitment = Claim{}.Commitment() }, ErrProof},
		"output":                  {func(r *Receipt) { r.Entry.Output[6]++ }, ErrProof},
		"nonce":                   {func(r *Receipt) { r.Nonce[0]++ }, ErrProof},
		"row":                     {func(r *Receipt) { r.Row++ }, ErrProof},
		"proof":                   {func(r *Receipt) { clear(r.Proof[:hash.ExtSize]) }, ErrProof},
	})
}

// No circuit sees these texts, so an operator can prove any. Each would be shown as
// some other name, or would act on a terminal.
func TestANameThatCannotBeShown(t *testing.T) {
	edits := map[string]edit{}
	for _, name := range []string{"", "a ", "a\x00", "a\x1b[2J", "a\u009b2J", "a\u200b", "a\u202e10", "a\xff", strings.Repeat("a", 129)} {
		edits[fmt.Sprintf("tenant %q", name)] = edit{func(r *Receipt) { r.Entry.Tenant = name }, ErrMalformed}
		edits[fmt.Sprintf("ID %q", name)] = edit{func(r *Receipt) { r.Entry.ID = name }, ErrMalformed}
	}
	edits["a tenant's full name"] = edit{func(r *Receipt) { r.Entry.Tenant = "Müller & Söhne" }, ErrProof}
	tryEdits(t, edits)
}

func TestTrap4NoCountComesFromTheFile(t *testing.T) {
	tryEdits(t, map[string]edit{
		"a lower tree":       {func(r *Receipt) { r.Rows, r.Row, r.Path = r.Rows/2, r.Row/2, r.Path[1:] }, ErrProof},
		"a higher tree":      {func(r *Receipt) { r.Rows, r.Path = r.Rows*2, append(r.Path, Digest{}) }, ErrProof},
		"no tree":            {func(r *Receipt) { r.Rows, r.Row, r.Path = 0, 0, nil }, ErrMalformed},
		"an output missing":  {func(r *Receipt) { r.Entry.Output = r.Entry.Output[1:] }, ErrMalformed},
		"an element missing": {func(r *Receipt) { r.Proof = r.Proof[:len(r.Proof)-hash.ExtSize] }, machine.ErrLength},
		"no proof":           {func(r *Receipt) { r.Proof = nil }, machine.ErrLength},
	})
	e := newExample()
	if _, err := e.Card.statement(32, 4, must(e.batchRoot()), e.Place); !strings.HasSuffix(fmt.Sprint(err), "no batches of 32 in 4 slices") {
		t.Error("a size of batch that the card lacks is not refused as such")
	}
}

// Each of these would leave the batch root and the proof's extension elements as they were.
func TestTrap8AReceiptHasOneEncoding(t *testing.T) {
	tryEdits(t, map[string]edit{
		"an input commitment plus P": {func(r *Receipt) { alias(r.Entry.InputCommitment[:]) }, ErrMalformed},
		"a sibling plus P":           {func(r *Receipt) { alias(r.Path[3][:]) }, ErrMalformed},
		"a proof's element plus P":   {func(r *Receipt) { alias(r.Proof) }, hash.ErrEncoding},
		"a row with a high bit":      {func(r *Receipt) { r.Row += r.Rows }, ErrMalformed},
		"a size with a low bit":      {func(r *Receipt) { r.Rows++ }, ErrProof},
		"an output with a zero":      {func(r *Receipt) { r.Entry.Output = append(r.Entry.Output, 0) }, ErrMalformed},
		"an element to spare":        {func(r *Receipt) { r.Proof = append(r.Proof, make([]byte, hash.ExtSize)...) }, machine.ErrLength},
		"a byte to spare":            {func(r *Receipt) { r.Proof = append(r.Proof, 0) }, hash.ErrEncoding},
	})
}

// places lists every offset before the proof, and a sample of those in it.
func (e *example) places(stride int) (offsets []int) {
	head := len(e.file) - len(e.Proof)
	for i := range e.file {
		if i < head || (len(e.file)-1-i)%stride == 0 {
			offsets = append(offsets, i)
		}
	}
	return offsets
}

func TestEveryChangedByteIsRejected(t *testing.T) {
	e := newExample()
	places := e.places(zktest.Stride(1009))
	parallel.For(len(places), func(i int) {
		file := slices.Clone(e.file)
		file[places[i]] ^= 1 << (i / 4 % 8)
		if e.verify(file) == nil {
			t.Errorf("byte %d can be changed", places[i])
		}
	})
}

func TestACutOrOverlongFile(t *testing.T) {
	e := newExample()
	for _, n := range e.places(1009) {
		if err := e.verify(e.file[:n]); err == nil || n < len(e.file)-len(e.Proof) && !errors.Is(err, ErrMalformed) {
			t.Errorf("the first %d bytes: %v", n, err)
		}
	}
	for name, file := range map[string][]byte{
		"too large":      append(slices.Clone(e.file), make([]byte, MaxSize)...),
		"no magic":       e.file[len(magic):],
		"another format": slices.Concat([]byte(magic), appendInt(nil, Format+1), e.file[len(magic)+4:]),
		"a huge card":    slices.Concat(e.file[:len(magic)+4], appendInt(nil, math.MaxUint32), e.file[len(magic)+8:]),
	} {
		if err := e.verify(file); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// The fuzzer changes the card and the leaf. It is told to expect whatever card it makes,
// as someone would be who took a commitment from a hostile publisher.
func FuzzVerify(f *testing.F) {
	e := newExample()
	start := len(magic) + 8
	card, leaf := e.Card.Bytes(), e.file[start+len(e.Card.Bytes()):len(e.file)-len(e.Proof)]
	f.Add(card, leaf, uint32(0), byte(0))
	f.Add(card, leaf, uint32(5000), byte(1))
	f.Add([]byte("{}"), []byte{}, uint32(0), byte(0))
	f.Fuzz(func(t *testing.T, card, leaf []byte, at uint32, change byte) {
		file := slices.Concat(appendBytes(slices.Clone(e.file[:start-4]), card), leaf, e.Proof)
		file[int(at%uint32(len(file)))] ^= change
		if _, err := Verify(file, Expect{Model: sha256.Sum256(card)}); (err == nil) != bytes.Equal(file, e.file) {
			t.Error("the verdict is", err)
		}
	})
}
