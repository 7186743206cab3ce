package state

import (
	"errors"
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
)

func TestATenantsWaitingBytesAreBounded(t *testing.T) {
	const half = store.MaxWaitingBytes / 2
	s := begin(t)
	upload := func(tenant string) uint64 { return s.do(Command{Upload: &Upload{BeginFor: tenant}}).Upload.Number }
	put := func(what string, number uint64, line, bytes int, want error) store.Piece {
		t.Helper()
		p := store.Piece{Span: store.Span{First: line, Count: 1}, Hash: store.Digest{byte(number), byte(line)}, Bytes: bytes}
		if err := s.do(Command{Upload: &Upload{Number: number, Piece: &p}}).Err; !errors.Is(err, want) {
			t.Fatalf("%s: got %v, want %v", what, err, want)
		}
		return p
	}
	first, second := upload("acme"), upload("acme")
	pieces := []store.Piece{put("a half", first, 1, half, nil), put("the other half", first, 2, half, nil)}
	put("the same piece again", first, 2, half, nil)
	put("beside a full upload", second, 1, 1, store.ErrTooMuch)
	put("for another tenant", upload("other"), 1, 1, nil)

	job := store.Job{Key: key(1), ModelName: "fraud", Model: s.version.Model, Lines: 2, Upload: first, Pieces: pieces}
	check(s.do(Command{AcceptJob: &AcceptJob{Epoch: s.Meta().Epoch, NewJob: builtin.NewJob{Job: job, Since: s.version.Since}}}).Err)
	put("beside a full job", second, 1, 1, store.ErrTooMuch)

	at := s.Meta()
	segment := &store.Segment{Number: at.Head.Number + 1, Parent: at.Head.Hash, Outcomes: []store.Outcome{{Header: store.Header{Key: job.Key}, Line: 1}}}
	_, head := segment.Encode()
	check(s.do(Command{Commit: NewCommit(at, segment, head, []string{"batch"})}).Err)
	put("once a piece is decided", second, 1, half, nil)
	put("beyond that", second, 2, 1, store.ErrTooMuch)
	s.do(Command{Upload: &Upload{Number: second}})
	put("once an upload is dropped", upload("acme"), 1, half, nil)
}
