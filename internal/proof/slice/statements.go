package slice

import (
	"errors"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
)

// An ID is the place of a tensor in Statements.Tensors.
type ID = tensor.ID

// A Kind says where a tensor's values come from.
type Kind string

// The kinds of tensor. Sums and Reads are virtual: nothing commits to them.
const (
	Constant  Kind = "constant"  // in the key
	Committed Kind = "committed" // the prover's choice, until a statement restricts it
	Request   Kind = "request"   // of shape [1]: the number of the row
	Sum       Kind = "sum"
	Read      Kind = "read"
)

// A Tensor is an array of field elements. Wherever the protocol pads it, the padding is zero by definition.
type Tensor struct {
	Kind  Kind         `json:"kind"`
	Shape tensor.Shape `json:"shape"`
	// Shared says that a committed tensor has one value for the whole batch, as a constant has.
	Shared bool `json:"shared,omitempty"`

	// Terms define a Sum.
	Terms []tensor.Term `json:"terms,omitempty"`

	// A Read is Table[d…, Index[i…]], or if ByChannel is set Table[d…, c, Index[c, i…]]. It is zero where
	// the index is past the table's end, so it does not bound the index. An honest index is below Limit.
	// The index first loses its Shift lowest bits, so one index can hold two numbers.
	Table     ID   `json:"table,omitempty"`
	Index     ID   `json:"index,omitempty"`
	ByChannel bool `json:"by_channel,omitempty"`
	Limit     int  `json:"limit,omitempty"`
	Shift     int  `json:"shift,omitempty"`

	halved bool // it has one value for every two requests: see twins.go
}

// Batched reports whether the tensor has a value for each request.
func (t *Tensor) Batched() bool { return t.Kind != Constant && !t.Shared }

// rows counts the tensor's rows in a batch.
func (t *Tensor) rows(batch int) int {
	switch {
	case !t.Batched():
		return 1
	case t.halved:
		return batch / 2
	}
	return batch
}

// A Member says that, element by element, each tuple of tensors is a row of the table, whose columns
// are tensors too. If those are batched, the table has the rows of all requests.
type Member struct {
	Tuples [][]ID `json:"tuples"`
	Table  []ID   `json:"table"`
	Counts ID     `json:"counts"` // committed: how often each row is used
}

// Statements is all that a verifier knows of a slice, whatever the batch's size.
type Statements struct {
	// Tensors are each defined by earlier ones.
	Tensors []Tensor `json:"tensors"`
	Zeros   []ID     `json:"zeros,omitempty"`
	Members []Member `json:"members,omitempty"`
	// Links are the committed tensors that other proofs also touch. Each is committed alone, so all
	// of those proofs arrive at the same root.
	Links []ID `json:"links"`
	// Clear says that the links have no commitments of their own, and that the verifier is given their values. The other
	// statements must hold those to bytes.
	Clear bool `json:"clear,omitempty"`
}

const (
	// MaxChain bounds the Sums and Reads between a statement and the committed tensors. A long chain
	// is a circuit that could compute the transcript's hash (ePrint 2025/118).
	MaxChain = 12
	// MaxColumns bounds a tuple's length. Its fingerprint is one extension element, with a column in each limb.
	MaxColumns = 4
	// MaxLimit bounds the length of a pushforward.
	MaxLimit = 1 << 21
)

// Chain is the length of the longest chain of Sums and Reads that ends in t, given those of the earlier tensors.
func (t *Tensor) Chain(earlier []int) int {
	if t.Kind != Sum && t.Kind != Read {
		return 0
	}
	longest := 0
	for _, term := range t.Terms {
		for _, v := range term.Factors {
			longest = max(longest, earlier[v.Tensor])
		}
	}
	return longest + 1
}

func (s *Statements) chains() (chains []int) {
	for _, t := range s.Tensors {
		chains = append(chains, t.Chain(chains))
	}
	return chains
}

// ErrChain refuses statements whose virtual tensors are too far from the committed ones.
var ErrChain = errors.New("a chain of sums and reads is too long")

// Check returns an error if the statements are malformed. No key may be made of such statements.
func (s *Statements) Check() error {
	for id := range s.Tensors {
		if err := s.checkTensor(ID(id)); err != nil {
			return fmt.Errorf("tensor %d: %w", id, err)
		}
	}
	if slices.Max(s.chains()) > MaxChain {
		return ErrChain
	}
	for i, id := range s.Links {
		if t := &s.Tensors[id]; t.Kind != Committed || t.Shared {
			return fmt.Errorf("link %d is not committed for each request", id)
		}
		if slices.Contains(s.Links[:i], id) { // no claim would be made of its second commitment
			return fmt.Errorf("link %d is listed twice", id)
		}
	}
	for i, m := range s.Members {
		counts := &s.Tensors[m.Counts]
		fits := counts.Kind == Committed && len(m.Table) >= 1 && len(m.Table) <= MaxColumns && s.alike(m.Table, counts.Shape, counts.Batched())
		for _, tuple := range m.Tuples {
			fits = fits && len(tuple) == len(m.Table) && s.alike(tuple, s.Tensors[tuple[0]].Shape, true)
		}
		if !fits {
			return fmt.Errorf("the columns of member %d don't match", i)
		}
	}
	return nil
}

func (s *Statements) alike(ids []ID, shape tensor.Shape, batched bool) bool {
	return !slices.ContainsFunc(ids, func(id ID) bool {
		return !slices.Equal(s.Tensors[id].Shape, shape) || s.Tensors[id].Batched() != batched
	})
}

func (s *Statements) checkTensor(id ID) error {
	t := &s.Tensors[id]
	earlier := func(other ID) tensor.Shape {
		if other < 0 || other >= id {
			return nil
		}
		return s.Tensors[other].Shape
	}
	if !t.Shape.Valid() || t.Shared && t.Kind != Committed || t.Kind == Request && !slices.Equal(t.Shape, tensor.Shape{1}) {
		return fmt.Errorf("a %s can't have the shape %v, or be shared", t.Kind, t.Shape)
	}
	for _, term := range t.Terms {
		if err := term.Check(t.Shape, earlier); err != nil {
			return err
		}
	}
	if t.Kind != Read {
		return nil
	}
	table, index := earlier(t.Table), earlier(t.Index)
	if table == nil || index == nil || s.Tensors[t.Table].Kind != Constant || s.Tensors[t.Index].Kind != Committed || s.Tensors[t.Index].Shared {
		return errors.New("a read needs a constant table and a committed index")
	}
	values, rows := t.Shape[:max(0, len(t.Shape)-len(index))], table[len(table)-1]
	want := slices.Clone(values)
	if t.ByChannel {
		want = append(want, index[0])
	}
	if !slices.Equal(t.Shape, slices.Concat(values, index)) || !slices.Equal(table, append(want, rows)) {
		return fmt.Errorf("a table of shape %v, read at indices of shape %v, doesn't give the shape %v", table, index, t.Shape)
	}
	if t.Shift < 0 || rows > t.Limit>>t.Shift || t.Limit > MaxLimit {
		return fmt.Errorf("a table of %d rows, shifted by %d, is beyond the limit %d, or that is too high", rows, t.Shift, t.Limit)
	}
	return nil
}

// A lookup is the Reads of one index.
type lookup struct {
	index ID
	reads []ID
	// channels is the length of the index's first axis if any table has channels, and otherwise one.
	channels, limit int
}

// lookups lists them by their limits, the greatest first.
func (s *Statements) lookups() (lookups []lookup) {
	places := map[ID]int{}
	for id, t := range s.Tensors {
		if t.Kind != Read {
			continue
		}
		if _, ok := places[t.Index]; !ok {
			places[t.Index], lookups = len(lookups), append(lookups, lookup{index: t.Index, channels: 1})
		}
		l := &lookups[places[t.Index]]
		l.reads, l.limit = append(l.reads, ID(id)), max(l.limit, t.Limit)
		if t.ByChannel {
			l.channels = s.Tensors[t.Index].Shape[0]
		}
	}
	slices.SortStableFunc(lookups, func(a, b lookup) int { return b.limit - a.limit })
	return lookups
}

// TableEntries counts the entries of the Reads' tables, and of the lookups' pushforwards. Every batch pays for them.
func (s *Statements) TableEntries() (n int) {
	for _, l := range s.lookups() {
		n += l.limit
		for _, id := range l.reads {
			n += s.Tensors[s.Tensors[id].Table].Shape.Len()
		}
	}
	return n
}

// FoldedEntries counts those of the TableEntries that a prover reads and never stores. It adds an embedding's lines up into one.
func (s *Statements) FoldedEntries() (n int) {
	for _, t := range s.Tensors {
		if t.Kind == Read && !t.ByChannel {
			table := s.Tensors[t.Table].Shape
			n += table.Len() - table[len(table)-1]
		}
	}
	return n
}

// Elements counts the entries of the tables with which a batch settles the claims on one request's tensors. That is all
// their elements, padding included. But a batch of few rows takes most tensors in two halves (elements.go), and then
// has no table of more than an eighth.
func (s *Statements) Elements(rows int) (n int) {
	crossed := make([]uint, len(s.Tensors)) // a bit for each axis that some view reads as one with the axis before
	for _, t := range s.Tensors {
		for _, term := range t.Terms {
			for _, v := range term.Factors {
				axis := 0
				for _, index := range v.Indices {
					crossed[v.Tensor] |= (1<<index.Axes - 2) << axis
					axis += index.Axes
				}
			}
		}
	}
	for id, t := range s.Tensors {
		size := 1 << vars(t.Shape)
		for cut := range t.Shape {
			if rows <= fewRows && crossed[id]>>cut&1 == 0 && min(vars(t.Shape[:cut]), vars(t.Shape[cut:])) >= 5 {
				size = 1 << vars(t.Shape) / 8
			}
		}
		if t.Kind != Constant {
			n += size
		}
	}
	return n
}

// Products counts the values that the sum-checks over two batched factors run over.
func (s *Statements) Products(rows int) int {
	total := 0
	for _, t := range s.Tensors {
		for _, term := range t.Terms {
			if len(term.Factors) == 2 && s.Tensors[term.Factors[0].Tensor].Batched() && s.Tensors[term.Factors[1].Tensor].Batched() {
				n, dims := rows, term.Dims(t.Shape)
				for _, v := range term.Factors[0].Vars() {
					if term.Factors[1].Uses(v) {
						n <<= poly.Vars(dims[v])
					}
				}
				total += n
			}
		}
	}
	return total
}
