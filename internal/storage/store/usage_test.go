package store

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/base/service"
)

func TestACountWithNoCostKeepsItsStoredBytes(t *testing.T) {
	account := Account{Day: 20000, Tenant: "a", ModelName: "m", Class: service.Bulk}
	stored := codec.Marshal(struct {
		_ struct{} `cbor:",toarray"`
		Account
		Done, Failed int64
	}{Account: account, Done: 7, Failed: 1})
	read := Usage{Cost: time.Hour}
	if err := codec.Unmarshal(stored, &read); err != nil || read != (Usage{account, 7, 1, 0}) || !bytes.Equal(codec.Marshal(read), stored) {
		t.Errorf("%+v, %v", read, err)
	}
	if err := codec.Unmarshal(codec.Marshal(Usage{account, 7, 1, time.Minute}), &read); err != nil || read.Cost != time.Minute {
		t.Errorf("%+v, %v", read, err)
	}
	if codec.Unmarshal(codec.Marshal([]int{1, 2}), &read) == nil {
		t.Error("two numbers passed for a count")
	}
}

func TestCostsOutlastErasureExpiryAndALostBody(t *testing.T) {
	s := &Segment{Number: 1, Period: Period{Time: 1}, Time: time.Unix(1e9, 0).UTC(), Payload: []byte("seal"), Sections: [][]byte{{1}, {2}}}
	for i, tenant := range "aaab" {
		header := Header{Key: Key{Tenant: string(tenant), ID: string(rune('0' + i))}, ModelName: "m"}
		s.Outcomes = append(s.Outcomes, Outcome{Header: header, Cost: time.Duration(1+i/2) * time.Second})
	}
	want := s.Usage()
	if len(want) != 2 || want[0].Cost != 4*time.Second || want[1].Cost != 2*time.Second {
		t.Fatalf("%+v", want)
	}
	whole, head := s.Encode()
	for name, disposal := range map[string]Disposal{"whole": {}, "erased": {Erased: []string{"a"}}, "expired": {Before: 2}} {
		data, _ := disposal.Thin(whole)
		if data == nil {
			data = whole
		}
		parsed, err := ParseSegment(data)
		if err != nil {
			t.Fatal(name, err)
		}
		if again, same := parsed.Encode(); same != head || !bytes.Equal(again, data) || !reflect.DeepEqual(parsed.Usage(), want) || bytes.Equal(data, whole) != (name == "whole") {
			t.Errorf("%s: %+v", name, parsed.Usage())
		}
	}
	if got := (Remains{Heading: Heading{SegmentHeader: SegmentHeader{Time: s.Time}}, Usage: want}).StandIn().Usage(); !reflect.DeepEqual(got, want) {
		t.Errorf("of a lost body: %+v", got)
	}
}
