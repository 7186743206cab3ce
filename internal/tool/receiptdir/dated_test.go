package receiptdir

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"testing"

	cosignature "github.com/transparency-dev/formats/note"

	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// newWitness returns a witness's key, and a function that makes its cosignature of the log of one entry whose root is zero.
func newWitness(name string) (key logproof.WitnessKey, lineAt func(seconds uint64) string) {
	private, public, _ := cosignature.GenerateMLDSAKey(name)
	signer := must(cosignature.NewMLDSASigner(private))
	must(0, key.UnmarshalText([]byte(public)))
	return key, func(seconds uint64) string {
		signature := must(signer.SignSubtree(seconds, "log", 0, 1, make([]byte, 32)))
		return fmt.Sprintf("— %s %s\n", name, base64.StdEncoding.EncodeToString(append(binary.BigEndian.AppendUint32(nil, signer.KeyHash()), signature...)))
	}
}

func TestAFolderKeepsEachWitnesssEarliestDate(t *testing.T) {
	plain := "log\n1\n" + base64.StdEncoding.EncodeToString(make([]byte, 32)) + "\n\n— log AAAAAAAA\n"
	first := receipt.Share((&logproof.Inclusion{Checkpoint: []byte(plain)}).Bytes())
	w := must(Open(t.Context(), t.TempDir(), func() {}))
	defer w.Close()
	must(0, w.share(t.Context(), first))
	entry := &Entry{record: record{Log: first.Sum(), Leaf: logproof.Leaf{}.Bytes()}}
	move := func(_ context.Context, _, checkpoint []byte) ([]byte, error) {
		return (&logproof.Inclusion{Checkpoint: checkpoint}).Bytes(), nil
	}
	a, byA := newWitness("a")
	b, byB := newWitness("b")
	for _, step := range []struct {
		what, lines string
		dated       int
		want        [4]int64 // the dates by any witness, by a, by b and by both
	}{
		{"b is down", byA(20), 1, [4]int64{20, 20, 0, 0}},
		{"b is still down", byA(30), 0, [4]int64{20, 20, 0, 0}},
		{"a is down", byB(40), 1, [4]int64{20, 20, 40, 0}},
		{"both are up", byA(50) + byB(51), 1, [4]int64{20, 20, 40, 51}},
		{"both are still up", byA(60) + byB(60), 0, [4]int64{20, 20, 40, 51}},
		{"an earlier checkpoint turns up", byB(10), 1, [4]int64{10, 20, 10, 51}},
	} {
		if dated, left, err := w.Date(t.Context(), []byte(plain+step.lines), move); dated != step.dated || left != 0 || err != nil {
			t.Fatalf("%s: dated %d and left %d: %v", step.what, dated, left, err)
		}
		for i, witnesses := range [][]logproof.WitnessKey{nil, {a}, {b}, {a, b}} {
			_, at, err := w.reader.DatedInclusion(t.Context(), entry, witnesses)
			if want := step.want[i]; want == 0 && !errors.Is(err, logproof.ErrNotWitnessed) || want != 0 && at.Unix() != want {
				t.Errorf("%s: date %d is %d, and not %d: %v", step.what, i, at.Unix(), want, err)
			}
		}
	}
	must(0, os.Truncate(w.reader.datedPath(first.Sum(), 3), 1000))
	if _, at, err := w.reader.DatedInclusion(t.Context(), entry, nil); err == nil {
		t.Errorf("the earliest date is cut short, and %v silently takes its place", at)
	}
}

// A batch's file is fetched again once the log has a new key, and so has another name.
func TestADateOutlastsTheLogsKey(t *testing.T) {
	signedBy := func(signature string) []byte {
		return []byte("log\n1\n" + base64.StdEncoding.EncodeToString(make([]byte, 32)) + "\n\n— log " + signature + "\n")
	}
	w := must(Open(t.Context(), t.TempDir(), func() {}))
	defer w.Close()
	witness, lineAt := newWitness("a")
	var entry *Entry
	for i, checkpoint := range [][]byte{signedBy("AAAAAAAA"), signedBy("BBBBBBBB")} {
		first := receipt.Share((&logproof.Inclusion{Checkpoint: checkpoint}).Bytes())
		must(0, w.share(t.Context(), first))
		entry = &Entry{record: record{Log: first.Sum(), Leaf: logproof.Leaf{}.Bytes()}}
		_, _, err := w.Date(t.Context(), append(checkpoint, lineAt(uint64(10+i))...), func(_ context.Context, _, checkpoint []byte) ([]byte, error) {
			return (&logproof.Inclusion{Checkpoint: checkpoint}).Bytes(), nil
		})
		must(0, err)
	}
	if _, at, err := Look(w.reader.dir).DatedInclusion(t.Context(), entry, []logproof.WitnessKey{witness}); at.Unix() != 10 || err != nil {
		t.Errorf("its date is %d: %v", at.Unix(), err)
	}
}
