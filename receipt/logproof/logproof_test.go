package logproof

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/sliceproof/sliceproof/internal/base/sparse"
	"github.com/sliceproof/sliceproof/receipt"
)

// These tests play an operator who will sign anything. Those of package translog check what an honest one signs.

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newKey(name string) (note.Signer, string) {
	private, public, err := note.GenerateKey(rand.Reader, name)
	return must(note.NewSigner(must(private, err))), public
}

var (
	signer, public = newKey("log")
	key            = must(ParseKey(public))
	stranger, _    = newKey("log")
)

func signed(text string) []byte { return must(note.Sign(&note.Note{Text: text}, signer)) }

func expect(t *testing.T, what string, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Errorf("%s: got %v, want %v", what, err, want)
	}
}

// include returns the inclusion of a log that has one record.
func include(record []byte, seal receipt.Digest, by note.Signer) *Inclusion {
	in := &Inclusion{Leaf: Leaf{Record: record}, Entry: Entry{Time: time.Unix(1, 0), Seal: seal, Leaves: 1, Root: tlog.RecordHash(record)}}
	in.Checkpoint = must(Checkpoint{"log", 1, tlog.RecordHash(in.Entry.Record())}.Sign(by))
	return in
}

// includeFor is include with a tree that names owners, as those of release 0.1.0 did not.
func includeFor(owner string, record []byte, seal receipt.Digest, by note.Signer) *Inclusion {
	tree := sparse.New([32]byte{}, [][32]byte{tlog.NodeHash(tlog.RecordHash(record), sparse.Owner(owner))})
	place, path := tree.Prove(0)
	in := &Inclusion{Leaf: Leaf{2 * place, record, slices.Insert(path, 0, sparse.Owner(owner))}}
	in.Entry = Entry{Time: time.Unix(1, 0), Seal: seal, Leaves: 2 * sparse.Size, Root: tree.Root()}
	in.Checkpoint = must(Checkpoint{"log", 1, tlog.RecordHash(in.Entry.Record())}.Sign(by))
	return in
}

func TestBadKeys(t *testing.T) {
	for _, text := range []string{"log", public + "," + public} {
		if _, err := ParseKey(text); err == nil {
			t.Errorf("accepted %s", text)
		}
	}
}

func TestSignedNotesThatAreNoCheckpoints(t *testing.T) {
	root := tlog.Hash{}.String() + "\n"
	for text, want := range map[string]error{
		"log\n7\n" + root:                    nil,
		"log/2-0123456789abcdef\n7\n" + root: nil,
		"log/other\n7\n" + root:              ErrMalformed,
		"gol\n7\n" + root:                    ErrMalformed,
		"logs\n7\n" + root:                   ErrMalformed,
		"log\n07\n" + root:                   ErrMalformed,
		"log\n72057594037927936\n" + root:    ErrMalformed,
		"log\n72057594037927935\n" + root:    nil,
		"log\n7\n" + root[:42] + "B=\n":      ErrMalformed, // the same bytes, with a spare bit set
		"log\n7\nroot\n":                     ErrMalformed,
		"log\n7\n" + root + "more\n":         ErrMalformed,
	} {
		_, err := key.OpenCheckpoint(signed(text))
		expect(t, text, err, want)
	}
	_, err := key.OpenCheckpoint(must(Checkpoint{Origin: "log"}.Sign(stranger)))
	expect(t, "a stranger's", err, ErrSignature)
}

func TestAnAcceptanceHasItsOwnLines(t *testing.T) {
	if _, err := (Acceptance{Origin: "log", Tenant: "acme\nclaim", ID: "1"}).Sign(signer); err == nil {
		t.Error("a tenant has two lines")
	}
	_, err := key.OpenAcceptance(signed(acceptanceHeader + "\n"))
	expect(t, "a header alone", err, ErrMalformed)
}

func TestAForkDoesNotExtendItsRival(t *testing.T) {
	a, b := tlog.RecordHash([]byte("a")), tlog.RecordHash([]byte("b"))
	both, proof := Checkpoint{Size: 2, Root: tlog.NodeHash(a, b)}, FormatHashes([]tlog.Hash{b})
	expect(t, "its own past", both.Extends(Checkpoint{Size: 1, Root: a}, proof), nil)
	expect(t, "another past", both.Extends(Checkpoint{Size: 1, Root: b}, proof), ErrFork)
	expect(t, "a proof that is no hash", both.Extends(Checkpoint{}, []byte("b\n")), ErrMalformed)
}

func TestAnInclusionFileHasOneSpelling(t *testing.T) {
	in := include([]byte("record"), receipt.Digest{}, signer)
	file, extra := string(in.Bytes()), append(in.Entry.Record(), in.Leaf.Bytes()...)
	withExtra := func(other []byte) string {
		return strings.Replace(file, base64.StdEncoding.EncodeToString(extra), base64.StdEncoding.EncodeToString(other), 1)
	}
	must(ParseInclusion([]byte(file)))
	for name, other := range map[string]string{
		"no header":         strings.TrimPrefix(file, inclusionHeader+"extra "),
		"a carriage return": strings.Replace(file, "\nindex", "\r\nindex", 1),
		"a leading zero":    strings.Replace(file, "index ", "index 0", 1),
		"no leaf":           withExtra(in.Entry.Record()),
		"a short entry":     withExtra(extra[:30]),
		"another prefix":    withExtra(bytes.Replace(extra, []byte("v1"), []byte("v2"), 1)),
	} {
		_, err := ParseInclusion([]byte(other))
		expect(t, name, err, ErrMalformed)
	}
}

func TestOnlyAResultIsAReceiptsOutcome(t *testing.T) {
	file := must(os.ReadFile("../testdata/example.receipt"))
	_, own, seal, _ := receipt.Split(file)
	result := ResultRecord(Nonce{}, receipt.Digest{}, must(receipt.NamedModel(file)), own)
	verify := func(record, file []byte, by note.Signer) error {
		_, err := key.VerifyReceipt(includeFor(receipt.Parts{Own: own}.NamedTenant(), record, sha256.Sum256(seal), by).Bytes(), file, nil)
		return err
	}
	expect(t, "its result", verify(result, file, signer), nil)
	expect(t, "a stranger's log", verify(result, file, stranger), ErrSignature)
	expect(t, "no receipt", verify(result, file[1:], signer), receipt.ErrMalformed)
	for name, record := range map[string][]byte{"a short result": result[:len(resultPrefix)+63], "a failure": Failure{}.Record(Nonce{})} {
		if err := verify(record, file, signer); err == nil || !strings.Contains(err.Error(), "is no result") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestOnlyAFailureIsAFailure(t *testing.T) {
	want := Failure{Tenant: "acme", ID: "1", Reason: "late"}
	record := want.Record(Nonce{})
	verify := func(record []byte, by note.Signer) (Failure, error) {
		f, _, err := key.VerifyFailure(includeFor("acme", record, receipt.Digest{}, by).Bytes())
		return f, err
	}
	if got := must(verify(record, signer)); got != want {
		t.Errorf("got %+v", got)
	}
	_, err := verify(record, stranger)
	expect(t, "a stranger's log", err, ErrSignature)
	_, _, err = key.VerifyFailure(nil)
	expect(t, "no file", err, ErrMalformed)

	others := [][]byte{record[len(failurePrefix):], append(slices.Clone(record), 0)}
	for n := range record {
		others = append(others, record[:n])
	}
	for _, other := range others {
		_, err := verify(other, signer)
		expect(t, string(other), err, ErrNotIncluded)
	}
}

// A falseSigner adds a line of some length, under a key's name and hash, that is no signature.
type falseSigner struct {
	note.Signer
	length int
}

func (f falseSigner) Sign([]byte) ([]byte, error) { return make([]byte, f.length), nil }

func TestEachKeySignsOnlyUnderItsOwnName(t *testing.T) {
	next, nextPublic := newKey("restored")
	both := must(ParseKey(nextPublic + "," + public))
	for _, c := range []struct {
		origin string
		by     note.Signer
		want   error
	}{{"log", signer, nil}, {"restored", next, nil}, {"restored", signer, ErrMalformed}, {"log", next, ErrMalformed}} {
		_, err := both.OpenCheckpoint(must(Checkpoint{Origin: c.origin}.Sign(c.by)))
		expect(t, c.origin+" signed by "+c.by.Name(), err, c.want)
	}
	_, err := both.Present().OpenCheckpoint(must(Checkpoint{Origin: "log"}.Sign(signer)))
	expect(t, "the retired key in place of the present one", err, ErrSignature)
}

func TestAFalseLineVoidsNoSignature(t *testing.T) {
	next, nextPublic := newKey("log")
	both, c := must(ParseKey(nextPublic+","+public)), Checkpoint{Origin: "log"}
	_, err := both.OpenCheckpoint(must(c.Sign(falseSigner{next, 64}, signer)))
	expect(t, "a false line for the present key", err, nil)
	_, err = both.OpenCheckpoint(must(c.Sign(next, falseSigner{signer, 64})))
	expect(t, "a false line for the retired key", err, nil)
	_, err = both.OpenCheckpoint(must(c.Sign(falseSigner{next, 64}, falseSigner{signer, 64})))
	expect(t, "false lines alone", err, ErrSignature)
}

// Otherwise a client would keep evidence that an audit refuses to read.
func TestPaddedFilesAreRefused(t *testing.T) {
	in := include([]byte("record"), receipt.Digest{}, signer)
	in.Checkpoint = must(must(key.OpenCheckpoint(in.Checkpoint)).Sign(signer, falseSigner{stranger, MaxInclusionSize}))
	_, err := ParseInclusion(in.Bytes())
	expect(t, "an inclusion file", err, ErrMalformed)
	_, err = key.OpenAcceptance(must(Acceptance{Origin: "log", Tenant: "acme", ID: "1"}.Sign(signer, falseSigner{stranger, MaxInclusionSize})))
	expect(t, "an acceptance", err, ErrMalformed)
}

func TestAnOutcomeMustBeUnderItsOwnTenant(t *testing.T) {
	file := must(os.ReadFile("../testdata/example.receipt"))
	parts := must(receipt.PartsOf(file))
	tenant := must(receipt.ParseUnverified(file)).Entry.Tenant
	for owner, want := range map[string]error{tenant: nil, "straw": ErrNotIncluded} {
		under := func(record []byte) []byte { return includeFor(owner, record, parts.Seal.Sum(), signer).Bytes() }
		_, err := key.VerifyReceipt(under(ResultRecord(Nonce{}, receipt.Digest{}, parts.NamedModel(), parts.Own)), file, nil)
		expect(t, "a result under "+owner, err, want)
		_, _, err = key.VerifyFailure(under(Failure{Tenant: tenant}.Record(Nonce{})))
		expect(t, "a failure under "+owner, err, want)
	}
}

func TestOnlyAReceiptOfFormat1MayHaveNoOwner(t *testing.T) {
	for name, want := range map[string]error{"format-1/perceptron": nil, "example": ErrNotIncluded} {
		file := must(os.ReadFile("../testdata/" + name + ".receipt"))
		parts := must(receipt.PartsOf(file))
		in := include(ResultRecord(Nonce{}, receipt.Digest{}, parts.NamedModel(), parts.Own), parts.Seal.Sum(), signer)
		_, err := key.VerifyReceipt(in.Bytes(), file, nil)
		expect(t, name, err, want)
	}
}

func TestOnlyAFailureOfRelease010MayHaveNoOwner(t *testing.T) {
	for _, c := range []struct {
		receipt, id string
		want        error
	}{{"format-1/perceptron", "a", nil}, {"format-1/perceptron", "job/a", ErrNotIncluded}, {"example", "a", ErrNotIncluded}} {
		card := must(receipt.ParseUnverified(must(os.ReadFile("../testdata/" + c.receipt + ".receipt")))).Card
		in := include(Failure{Model: card.Commitment(), ID: c.id}.Record(Nonce{}), receipt.Digest{}, signer)
		_, err := must(key.Open(in.Bytes())).FailureOf(card)
		expect(t, c.receipt+" "+c.id, err, c.want)
	}
}

func TestNoFunctionTakesANewFailureWithNoOwner(t *testing.T) {
	model := must(receipt.NamedModel(must(os.ReadFile("../testdata/example.receipt"))))
	file := include(Failure{Model: model, ID: "a"}.Record(Nonce{}), receipt.Digest{}, signer).Bytes()
	_, _, err := key.VerifyFailure(file)
	expect(t, "with no card", err, ErrNotIncluded)
	_, err = must(key.Open(file)).FailureOf(must(receipt.ParseUnverified(must(os.ReadFile("../testdata/format-1/perceptron.receipt")))).Card)
	expect(t, "with the card of another, older model", err, ErrNotIncluded)
}

func TestANoticeIsReadAsItWasWritten(t *testing.T) {
	for _, notice := range []Notice{Erasure{"a"}, Expiry{7, time.Hour}, Switch{3, receipt.Digest{1}, "fraud", []string{"a", "b"}}} {
		record := notice.Record(Nonce{'\n'})
		if got := ParseNotice(record); !reflect.DeepEqual(got, notice) || ParseNotice(record[:len(record)-1]) != nil {
			t.Errorf("%+v is read as %+v, or though it is cut short", notice, got)
		}
	}
	if ParseNotice(append(Expiry{}.Record(Nonce{}), 0)) != nil || ParseNotice(Failure{}.Record(Nonce{})) != nil {
		t.Error("another leaf passes for a notice")
	}
}
