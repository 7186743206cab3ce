// Package slice proves that some consecutive ops of a model were run on a batch.
//
// Every op is one or two lookups in tables that were committed when the model was
// published. A matrix product is never committed at all: its lookup leaves a claim
// about the accumulators, which one sum-check turns into claims about the weights
// and the inputs.
//
// A tensor that another proof also touches is a link. It is committed alone, so
// both arrive at the same root. A proof says: if the links that this slice reads
// hold bytes, those that it writes hold the bytes that the model makes of them.
//
// The package imports model and zk.
package slice

import (
	"encoding/json"
	"slices"

	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/logup"
	"github.com/sliceproof/sliceproof/internal/zk/soundness"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
)

// A Tensor is one of the model's, with its width.
type Tensor struct {
	ID    model.TensorID `json:"id"`
	Width int            `json:"width"`
}

// A Kind says which tuple an op looks up for each of its results y.
type Kind string

// The kinds of op. c is y's channel.
const (
	Dense      Kind = "dense"       // (c, y, accumulator - offset), and (offset)
	Unary      Kind = "unary"       // (0, x, y)
	PerChannel Kind = "per-channel" // (c, x, y)
	Binary     Kind = "binary"      // (a, b, y)
)

// An Op is what a verifier knows of one of the model's.
type Op struct {
	Kind Kind     `json:"kind"`
	In   []Tensor `json:"in"`
	Out  Tensor   `json:"out"`
	// Tables is the number of rows of each table: of triples, and for Dense then of offsets.
	Tables []int `json:"tables"`
}

// tupleLength is that of the rows of an op's tables.
var tupleLength = [...]int{3, 1}

// A Shape is what a verifier knows of a slice, whatever the batch's size.
type Shape struct {
	Ops   []Op     `json:"ops"`
	Links []Tensor `json:"links"`
}

// A Key verifies one slice's proofs for batches of one size.
type Key struct {
	Shape
	// Live is the Sizes of the shape before it was padded, if it was.
	Live    []int       `json:"live,omitempty"`
	Rows    int         `json:"rows"`
	Opening whir.Params `json:"opening"`
	// Weights is the commitment to the weights and the tables.
	Weights hash.Digest `json:"-"`
}

// digest starts the transcript.
func (k Key) digest() hash.Digest {
	shape, err := json.Marshal(k)
	if err != nil {
		panic(err)
	}
	weights := hash.Bytes(k.Weights)
	return hash.Text("slice key", shape, weights[:])
}

// The matrices of a proof, in the order of opening. The links' follow.
const (
	keyMatrix = iota
	witnessMatrix
	firstLink
)

// A layout says where everything is committed. A tensor has a line for each
// channel, and in it an element for each row of the batch.
type layout struct {
	matrices []whir.Layout
	tensors  map[model.TensorID]whir.Ref
	ops      []opLayout
}

type opLayout struct {
	tables  [][]whir.Ref // key: by table and column
	counts  []whir.Ref   // witness: how often each row of a table is used
	weights []whir.Ref   // key: by input, a line for each output channel
	bias    whir.Ref     // key
	offsets whir.Ref     // witness: a tensor
}

func (s Shape) layout(rows, logRows int) layout {
	l := layout{matrices: make([]whir.Layout, firstLink+len(s.Links)), tensors: map[model.TensorID]whir.Ref{}}
	for i := range l.matrices {
		l.matrices[i].LogRows = logRows
	}
	add := func(matrix, inner, outer int) whir.Ref {
		return whir.Ref{Matrix: matrix, Block: l.matrices[matrix].Add(inner, outer)}
	}
	for i, t := range s.Links {
		l.tensors[t.ID] = add(firstLink+i, rows, t.Width)
	}
	for _, op := range s.Ops {
		if !slices.Contains(s.Links, op.Out) {
			l.tensors[op.Out.ID] = add(witnessMatrix, rows, op.Out.Width)
		}
		o := opLayout{tables: make([][]whir.Ref, len(op.Tables))}
		for i, n := range op.Tables {
			for range tupleLength[i] {
				o.tables[i] = append(o.tables[i], add(keyMatrix, n, 1))
			}
			o.counts = append(o.counts, add(witnessMatrix, n, 1))
		}
		if op.Kind == Dense {
			for _, in := range op.In {
				o.weights = append(o.weights, add(keyMatrix, in.Width, op.Out.Width))
			}
			o.bias, o.offsets = add(keyMatrix, op.Out.Width, 1), add(witnessMatrix, rows, op.Out.Width)
		}
		l.ops = append(l.ops, o)
	}
	return l
}

// Layouts is the matrices that a proof would open, were they of the given height.
func (s Shape) Layouts(rows, logRows int) []whir.Layout { return s.layout(rows, logRows).matrices }

// Lists is the sums of fractions: for each table of each op, the tuples looked up
// and then the table's rows. Each pair must balance by itself, so no tuple can be
// found in another's table.
func (s Shape) Lists(rows int) (lists []logup.Shape) {
	for _, op := range s.Ops {
		for _, n := range op.Tables {
			lists = append(lists, logup.Shape{Len: rows * op.Out.Width}, logup.Shape{Len: n, Weighted: true})
		}
	}
	return lists
}

// Claims bounds the number of evaluations that a proof opens.
func (s Shape) Claims() (n int) {
	for _, op := range s.Ops {
		n += 10 + 2*len(op.In)
	}
	return n
}

// Profile is what the soundness of a proof depends on. It fails if there are too
// many lookups to be sound at all.
func (k Key) Profile() (soundness.Profile, error) {
	fractions, err := logup.Fractions(k.Lists(k.Rows))
	// The claims opened are the longest random combination; the trees have fewer.
	return soundness.New(k.Opening, k.Layouts(k.Rows, k.Opening.LogRows), fractions, k.Claims()), err
}

func (k Key) lookupGrind() int {
	p, _ := k.Profile()
	return p.LookupGrind
}
