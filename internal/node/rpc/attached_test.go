package rpc

import (
	"bytes"
	"reflect"
	"testing"
)

type parcel struct {
	Label string
	Parts [][]byte
}

func (p *parcel) Detach() (any, [][]byte) { return parcel{Label: p.Label}, p.Parts }
func (p *parcel) Attach(parts [][]byte)   { p.Parts = parts }

func TestAttachmentsArriveWholeOrNotAtAll(t *testing.T) {
	for _, sent := range []*parcel{{Label: "none"}, {"some", [][]byte{{1, 2}, {}, make([]byte, 1000)}}} {
		pieces, size := encodeMessage(sent)
		body := bytes.Join(pieces, nil)
		var got parcel
		if err := decodeMessage(body, &got); err != nil || len(body) != size || !reflect.DeepEqual(&got, sent) {
			t.Errorf("%s: got %v, %v", sent.Label, got, err)
		}
		if decodeMessage(body[:size-1], new(parcel)) == nil || decodeMessage(append(body, 0), new(parcel)) == nil {
			t.Errorf("%s: a message of another length was taken", sent.Label)
		}
	}
	pieces, _ := encodeMessage(&parcel{Parts: make([][]byte, maxAttached+1)})
	if decodeMessage(bytes.Join(pieces, nil), new(parcel)) == nil {
		t.Error("too many parts were taken")
	}
}
