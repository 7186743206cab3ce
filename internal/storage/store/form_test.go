package store

import "testing"

func TestTheKeyringSaysWhichFormIsRight(t *testing.T) {
	s := Segment{Number: 1, Period: Period{Time: 1}, Payload: []byte("seal"), Sections: [][]byte{[]byte("hers"), []byte("his")}}
	s.Outcomes = []Outcome{{Header: Header{Key: Key{Tenant: "alice", ID: "a"}}}, {Header: Header{Key: Key{Tenant: "bob", ID: "a"}}}}
	whole, _ := s.Encode()
	none, alice, bob, expired := Disposal{}, Disposal{Erased: []string{"alice"}}, Disposal{Erased: []string{"bob"}}, Disposal{Before: 2}
	for _, c := range []struct {
		applied, keyring Disposal
		want             Form
	}{
		{none, none, Form{}},
		{none, Disposal{Before: 1, Erased: []string{"carol"}, Converted: 1}, Form{}},
		{alice, alice, Form{}},
		{expired, Disposal{Before: 9}, Form{}},
		{none, alice, Form{TooFull: true}},
		{none, expired, Form{TooFull: true}},
		{alice, none, Form{TooThin: true}},
		{expired, Disposal{Before: 1, Erased: []string{"alice", "bob"}}, Form{TooThin: true}},
		{alice, bob, Form{TooFull: true, TooThin: true}},
	} {
		data, _ := c.applied.Thin(whole)
		if got := c.keyring.FormOf(data); got != c.want {
			t.Errorf("thinned by %+v and judged by %+v, it is %+v", c.applied, c.keyring, got)
		}
	}
	plain, _ := (&Segment{Number: 1, Format1: true}).Encode()
	if expired.FormOf(plain) != (Form{}) || (Disposal{Converted: 1}).FormOf(plain) != (Form{Plain: true}) {
		t.Error("a segment in the clear is right until the migration, and wrong after it")
	}
}
