package archive

import (
	"bytes"
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

func TestOnlyACommittedSegmentIsServedBeforeTheIndexHasIt(t *testing.T) {
	a, heads := filled(t)
	stage := func(parent store.Head, id string) ([]byte, store.Head) {
		data, head := segment(parent, id)
		if err := a.StageNew(head.Number, data); err != nil {
			t.Fatal(err)
		}
		return data, head
	}
	expect := func(when string, announced store.Head, fourth []byte) {
		t.Helper()
		head, _ := a.AnnouncedHead()
		served, _ := a.Segment(t.Context(), 4)
		if _, err := a.Headings(4, 1); head != announced || !bytes.Equal(served, fourth) || (err == nil) != (fourth != nil) {
			t.Errorf("%s, segment %d is announced, and the fourth has %d bytes, and for its heading %v", when, head.Number, len(served), err)
		}
	}
	stage(heads[3], "a rival")
	data, fourth := stage(heads[3], "fourth")
	_, fifth := stage(fourth, "fifth")
	_, stranger := stage(store.Head{Number: 3}, "of another history")
	_, unseen := segment(fifth, "never staged here")
	_, orphan := stage(unseen, "its child")
	expect("before any commit", heads[3], nil)
	a.Announce(stranger)
	a.Announce(orphan)
	expect("with no chain to the index", heads[3], nil)
	a.Announce(fifth)
	expect("after two commits", fifth, data)
	if d, err := a.Announced(t.Context(), 5); err != nil || len(d.Keys) != 1 || d.Keys[0].ID != "fifth" {
		t.Errorf("the fifth segment decides %v: %v", d.Keys, err)
	}
	a.Retract()
	expect("in a new incarnation", heads[3], nil)

	stage(heads[3], "fourth")
	stage(fourth, "fifth")
	a.Announce(fifth)
	if err := a.Promote(fourth); err != nil {
		t.Fatal(err)
	}
	expect("while the file is in its place", fifth, data)
	a.Advance()
	expect("while the index follows", fifth, data)
	if _, err := a.Rewind(2, t.TempDir()); err != nil {
		t.Fatal(err)
	}
	expect("after the log has gone back", store.Head{}, nil)
}
