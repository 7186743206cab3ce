package proof

// This file counts a proof's work in units, which have two sets of prices. Those in frozen.go choose a model's classes,
// so the count of a unit that has a frozen price must not change. Those in cost.go only predict, and a better prediction
// may add units of its own.

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
)

// The units of work.
const (
	perProof      = iota // for grinding, the short rounds and the tables
	perEncoded           // an element of a codeword
	perElement           // an element of a message, with the witness that it comes from
	perRow               // of each Merkle tree
	perHeight            // a row of an opening, with its later oracles
	perKey               // an element of a slice's constants
	perKeyEncoded        // an element of their codewords, which are made once for many batches
	perKeyRow            // of their tree, likewise
	perFraction          // of the lookups
	perCounted           // a row of a table or of a pushforward, as a fraction
	perEntry             // of the Reads' tables
	perFolded            // such an entry that is never stored
	perSettled           // an element of one request's tensors
	perProduct           // an element of two activations that are multiplied
	perTensor            // of a slice, for its claims and their short rounds
	perHash              // of a circuit
	perWide              // a wide hash of a circuit
	perGate              // of a circuit
	perByte              // that a slice's ops write
	perMulAdds           // a thousand multiply-adds of a forward pass
	perValues            // a thousand values that its ops write
	perPlace             // such a value of one request, for finding its operands
	perWeights           // a thousand constants that they read
	perSplit             // of a forest
	perOp                // of a forward pass
	unitsOfWork
)

// A work is a count of each unit.
type work [unitsOfWork]int64

// A usage is nanoseconds and bytes.
type usage struct{ time, memory int64 }

func (u usage) cost() Cost { return Cost{float64(u.time) / 1e9, u.memory} }

// prices is what each unit takes.
type prices [unitsOfWork]usage

func (p *prices) of(w work) (all usage) {
	for unit, n := range w {
		all = usage{all.time + n*p[unit].time, all.memory + n*p[unit].memory}
	}
	return all
}

func (w *work) add(unit, n int) { w[unit] += int64(n) }

func (w *work) addPass(p model.Pass, rows int) {
	n := int64(rows)
	w[perMulAdds] += n * p.MulAdds / 1000
	w[perValues] += n * p.Values / 1000
	w[perSplit] += n * p.Splits
	w[perPlace] += p.Values
	w[perWeights] += p.Constants / 1000
	w[perOp] += p.Ops
}

// runWork is that of the forward pass.
func (p *plan) runWork(rows int) (w work) {
	for _, pass := range p.Passes {
		w.addPass(pass, rows)
	}
	return w
}

// work is that of a node's proof.
func (c class) work(node int) work {
	if c.isRows(node) {
		return work{}
	}
	w, isSlice := work{perProof: 1}, c.Tree[node].Kind == Slice
	if isSlice {
		s := c.statements(node)
		for _, l := range s.Lists(c.Rows) {
			if l.Weighted {
				w.add(perCounted, l.Len)
			} else {
				w.add(perFraction, l.Len)
			}
		}
		w.add(perTensor, len(s.Tensors))
		w.add(perEntry, s.TableEntries())
		w.add(perFolded, s.FoldedEntries())
		w.add(perSettled, s.Elements(c.Rows))
		w.add(perProduct, s.Products(c.Rows))
		w.addPass(c.Passes[node], c.Rows)
		w[perByte] = c.Passes[node].Bytes * int64(c.Rows)
	} else {
		k := c.circuitKey(node)
		for _, f := range k.Feeds {
			w.add(perFraction, f.Rows*f.Width*5/4)
		}
		w.add(perHash, k.Hashes)
		w.add(perWide, k.Wides)
		w.add(perGate, k.Gates)
	}
	for _, o := range c.openings(node) {
		w.add(perHeight, 1<<o.LogRows)
		for _, l := range o.trees {
			element, encoded, row, height := perElement, perEncoded, perRow, l.LogRows+o.Oracles[0].LogRate
			if l.Key && isSlice {
				element, encoded, row = perKey, perKeyEncoded, perKeyRow
			}
			w.add(element, l.Columns<<l.LogRows)
			w.add(encoded, l.Columns<<height)
			w.add(row, 1<<height)
		}
	}
	return w
}

// An opening is its parameters, and those of its matrices that are not sent whole.
type opening struct {
	whir.Params
	trees []whir.Layout
}

// openings lists those of a node's proof.
func (c class) openings(node int) []opening {
	k := c.Keys[node]
	of := func(p whir.Params, layouts []whir.Layout) opening {
		return opening{p, slices.DeleteFunc(layouts, func(l whir.Layout) bool { return l.Whole > 0 })}
	}
	if c.isRows(node) {
		return nil
	}
	if c.Tree[node].Kind != Slice {
		return []opening{of(k.Opening, c.circuitKey(node).Layouts(k.Opening.LogRows))}
	}
	s := c.sliceKey(node)
	if s.OneOpening() {
		return []opening{of(k.Opening, s.OpeningLayouts())}
	}
	return []opening{of(k.KeyOpening, s.KeyLayouts(k.KeyOpening.LogRows)), of(k.Opening, s.OpeningLayouts())}
}
