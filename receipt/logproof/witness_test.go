package logproof

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	cosignature "github.com/transparency-dev/formats/note"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"
)

// A testLog has one entry for each second since 1970.
type testLog []tlog.Hash

func entryAt(index int64) Entry { return Entry{Time: time.Unix(index, 0).UTC()} }

func newTestLog(size int64) (l testLog) {
	for i := range size {
		l = append(l, must(tlog.StoredHashes(i, entryAt(i).Record(), l))...)
	}
	return l
}

func (l testLog) ReadHashes(indexes []int64) (hashes []tlog.Hash, _ error) {
	for _, i := range indexes {
		hashes = append(hashes, l[i])
	}
	return hashes, nil
}

func (l testLog) inclusion(index, size int64) *Inclusion {
	return &Inclusion{
		Entry: entryAt(index), Index: index, Proof: must(tlog.ProveRecord(size, index, l)),
		Checkpoint: must(Checkpoint{"log", size, must(tlog.TreeHash(size, l))}.Sign(signer)),
	}
}

func TestAFileMovesUnderAnyCheckpointThatCoversItsEntry(t *testing.T) {
	const most = 19
	l := newTestLog(most)
	for index := range int64(most) {
		for to := index + 1; to <= most; to++ {
			want, consistency := l.inclusion(index, to), FormatHashes(must(tlog.ProveTree(to, index+1, l)))
			for from := index + 1; from <= most; from++ {
				if got, err := l.inclusion(index, from).Under(want.Checkpoint, consistency); err != nil || !slices.Equal(got.Bytes(), want.Bytes()) {
					t.Fatalf("entry %d, from the size %d to %d: %v", index, from, to, err)
				}
			}
			lost := l.inclusion(index, index+1)
			lost.Entry.Incarnation++
			_, err := lost.Under(want.Checkpoint, consistency)
			expect(t, "an entry that the log no longer has", err, ErrNotIncluded)
		}
		_, err := l.inclusion(index, most).Under(must(Checkpoint{"log", index, must(tlog.TreeHash(index, l))}.Sign(signer)), nil)
		expect(t, "an earlier checkpoint", err, ErrNotIncluded)
	}
}

func TestOnlyADatedCosignatureOfThatCheckpointIsADate(t *testing.T) {
	private, public, _ := cosignature.GenerateMLDSAKey("witness")
	cosigner, l := must(cosignature.NewMLDSASigner(private)), newTestLog(3)
	var witness WitnessKey
	if err := witness.UnmarshalText([]byte(public)); err != nil {
		t.Fatal(err)
	}
	tree := Checkpoint{"log", 3, must(tlog.TreeHash(3, l))}
	lineAt := func(seconds uint64) []byte {
		signature := must(cosigner.SignSubtree(seconds, tree.Origin, 0, 3, tree.Root[:]))
		return fmt.Appendf(nil, "— witness %s\n", base64.StdEncoding.EncodeToString(append(binary.BigEndian.AppendUint32(nil, cosigner.KeyHash()), signature...)))
	}
	plain := must(tree.Sign(signer))
	cosigned := slices.Concat(plain, lineAt(1800000000))
	if line, at, err := witness.Cosignature(cosigned); err != nil || at.Unix() != 1800000000 || !slices.Equal(slices.Concat(plain, line), cosigned) {
		t.Errorf("a true cosignature gives %v and %v", at, err)
	}
	undated := slices.Concat(plain, lineAt(0))
	must(note.Open(undated, note.VerifierList(witness))) // so only its time is against it
	for what, signed := range map[string][]byte{
		"none": plain, "a subtree's": undated, "one with a negative time": slices.Concat(plain, lineAt(1<<63)),
		"one after the year 9999": slices.Concat(plain, lineAt(1<<40)),
		"another checkpoint's":    slices.Concat(l.inclusion(0, 2).Checkpoint, lineAt(1800000000)),
	} {
		_, _, err := witness.Cosignature(signed)
		expect(t, what, err, ErrNotWitnessed)
	}
	for signed, want := range map[string]bool{string(plain): false, string(must(tree.Sign(signer, stranger))): false, string(cosigned): true} {
		if c, got, err := ReadCheckpoint([]byte(signed)); c != tree || got != want || err != nil {
			t.Errorf("%q is read as %v, cosigned %t: %v", signed, c, got, err)
		}
	}
	later := slices.Concat(plain, lineAt(1800000001))
	if !AddsDate(cosigned, plain) || !AddsDate(cosigned, later) {
		t.Error("a new witness, or an earlier time, adds no date")
	}
	if AddsDate(cosigned, cosigned) || AddsDate(later, cosigned) || AddsDate(undated, plain) {
		t.Error("the same time, a later time or no time adds a date")
	}
	if new(WitnessKey).UnmarshalText([]byte(private)) == nil {
		t.Error("a private key is taken for a verifier key")
	}
}

func TestAFileMovesUnderNothingMalformed(t *testing.T) {
	l := newTestLog(3)
	tree, consistency := Checkpoint{"log", 3, must(tlog.TreeHash(3, l))}, FormatHashes(must(tlog.ProveTree(3, 1, l)))
	for what, c := range map[string]struct{ signed, consistency []byte }{
		"no note":                {[]byte("log\n"), consistency},
		"a line that is no hash": {must(tree.Sign(signer)), slices.Concat(consistency, []byte("hash\n"))},
		"a padded checkpoint":    {must(tree.Sign(signer, falseSigner{stranger, MaxInclusionSize})), consistency},
	} {
		_, err := l.inclusion(0, 1).Under(c.signed, c.consistency)
		expect(t, what, err, ErrMalformed)
	}
}
