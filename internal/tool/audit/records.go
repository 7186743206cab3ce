package audit

// This file spells what an audit sorts. Records sort as their bytes do, so by their first field, then by their second, and so on.

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/sliceproof/sliceproof/receipt"
)

// A record is some fields, which must be read in the order in which they were added.
type record []byte

// name adds an ID or a tenant's name, so that names sort as text does. Neither can hold a zero byte.
func (r record) name(s string) record           { return append(append(r, s...), 0) }
func (r record) number(n int) record            { return binary.BigEndian.AppendUint64(r, uint64(n)) }
func (r record) digest(d receipt.Digest) record { return append(r, d[:]...) }
func (r record) text(s string) record           { return append(binary.AppendUvarint(r, uint64(len(s))), s...) }

func (r record) flag(yes bool) record {
	if yes {
		return append(r, 1)
	}
	return append(r, 0)
}

// values adds those of some tensors, without their names and shapes. Equal values have equal bytes.
func (r record) values(tensors []receipt.Tensor) record {
	for _, t := range tensors {
		for _, v := range t.Data {
			if t.Datatype == "FP32" {
				v = float64(float32(v))
			}
			if math.IsNaN(v) {
				v = math.NaN()
			}
			r = binary.BigEndian.AppendUint64(r, math.Float64bits(v+0)) // which makes 0 of -0
		}
		for _, s := range t.Text {
			r = r.text(s)
		}
	}
	return r
}

func (r *record) take(n int) (field []byte) {
	field, *r = (*r)[:n], (*r)[n:]
	return field
}

func (r *record) takeName() string {
	name := r.take(bytes.IndexByte(*r, 0) + 1)
	return string(name[:len(name)-1])
}

func (r *record) takeNumber() int            { return int(binary.BigEndian.Uint64(r.take(8))) }
func (r *record) takeDigest() receipt.Digest { return receipt.Digest(r.take(len(receipt.Digest{}))) }
func (r *record) takeFlag() bool             { return r.take(1)[0] == 1 }

func (r *record) takeText() string {
	size, n := binary.Uvarint(*r)
	return string(r.take(n + int(size))[n:])
}

// takeValues reads the values of tensors that are shaped like some others.
func (r *record) takeValues(like []receipt.Tensor) []receipt.Tensor {
	tensors := make([]receipt.Tensor, len(like))
	for i, t := range like {
		tensors[i] = receipt.Tensor{Name: t.Name, Shape: t.Shape, Datatype: t.Datatype}
		for range t.Data {
			tensors[i].Data = append(tensors[i].Data, math.Float64frombits(binary.BigEndian.Uint64(r.take(8))))
		}
		for range t.Text {
			tensors[i].Text = append(tensors[i].Text, r.takeText())
		}
	}
	return tensors
}
