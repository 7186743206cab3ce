package audit

// This file spells what an audit sorts. Records sort as their bytes do, so by their first field, then by their second, and so on.

import (
	"bytes"
	"encoding/binary"
	"math"
	"time"

	"github.com/sliceproof/sliceproof/receipt"
)

// A record is some fields, which must be read in the order in which they were added.
type record []byte

// name adds an ID or a tenant's name, so that names sort as text does. Neither can hold a zero byte.
func (r record) name(s string) record           { return append(append(r, s...), 0) }
func (r record) number(n int) record            { return binary.BigEndian.AppendUint64(r, uint64(n)) }
func (r record) digest(d receipt.Digest) record { return append(r, d[:]...) }
func (r record) text(s string) record           { return append(r.size(len(s)), s...) }

// size is shorter than number, and does not sort.
func (r record) size(n int) record { return binary.AppendUvarint(r, uint64(n)) }

func (r record) flag(yes bool) record {
	if yes {
		return append(r, 1)
	}
	return append(r, 0)
}

// time keeps microseconds, or that the time is zero.
func (r record) time(t time.Time) record { return r.number(int(t.UnixMicro())) }

// values adds those of some tensors, without their names and shapes.
func (r record) values(tensors []receipt.Tensor) record {
	for _, t := range tensors {
		for _, v := range t.Data {
			r = binary.BigEndian.AppendUint64(r, math.Float64bits(v))
		}
		for _, s := range t.Text {
			r = r.text(s)
		}
	}
	return r
}

// tensors adds whole ones.
func (r record) tensors(all []receipt.Tensor) record {
	r = r.size(len(all))
	for i, t := range all {
		r = r.text(t.Name).text(t.Datatype).size(len(t.Data)).size(len(t.Text)).size(len(t.Shape))
		for _, d := range t.Shape {
			r = r.size(d)
		}
		r = r.values(all[i : i+1])
	}
	return r
}

// normalized changes some tensors so that values which mean the same have the same bits, and returns them.
func normalized(tensors []receipt.Tensor) []receipt.Tensor {
	for _, t := range tensors {
		for i, v := range t.Data {
			switch {
			case math.IsNaN(v):
				t.Data[i] = math.NaN()
			case v == 0:
				t.Data[i] = 0
			case t.Datatype == "FP32":
				t.Data[i] = float64(float32(v))
			}
		}
	}
	return tensors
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
func (r *record) takeTime() time.Time        { return time.UnixMicro(int64(r.takeNumber())).UTC() }
func (r *record) takeFlag() bool             { return r.take(1)[0] == 1 }

func (r *record) takeText() string { return string(r.take(r.takeSize())) }

func (r *record) takeSize() int {
	size, n := binary.Uvarint(*r)
	r.take(n)
	return int(size)
}

func (r *record) takeTensors() []receipt.Tensor {
	all := make([]receipt.Tensor, r.takeSize())
	for i := range all {
		t := receipt.Tensor{Name: r.takeText(), Datatype: r.takeText(), Data: make([]float64, r.takeSize()), Text: make([]string, r.takeSize())}
		for range r.takeSize() {
			t.Shape = append(t.Shape, r.takeSize())
		}
		all[i] = r.takeValues([]receipt.Tensor{t})[0]
	}
	return all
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
