package circuit

import (
	"errors"
	"slices"

	"github.com/sliceproof/sliceproof/internal/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/logup"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/internal/zk/sumcheck"
	"github.com/sliceproof/sliceproof/internal/zk/transcript"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
)

// A Feed hands a circuit bytes that are committed outside it, at no cost in gates.
//
// Its parts are arrays with a line for each of Widths[i] channels, and an element
// in each line for each of Rows rows. A row's bytes, part after part, arrive
// packed into words. The words go straight on the bus, and since packing is
// linear, a sum-check ties them to the arrays. A lookup holds each element to a
// byte, so that no other elements give the same words.
type Feed struct {
	Rows   int   `json:"rows"` // a power of two
	Widths []int `json:"widths"`
}

// A Part is the prover's side of one array, with its whir.CommitAlone.
type Part struct {
	poly.Array
	Matrix *whir.Matrix
}

// Fed is the parts of one feed.
type Fed = []Part

var (
	// ErrByte rejects a fed element that is not a byte.
	ErrByte = errors.New("a committed value is not a byte")
	// ErrFeed rejects words or bytes other than the committed ones.
	ErrFeed = errors.New("the circuit was fed other bytes than were committed")
)

const (
	byteValues   = 256
	bytesPerLimb = 3
	bytesPerWord = 4 * bytesPerLimb
)

// place is where a row's i-th byte goes.
func place(i int) (word, limb int, factor field.Elem) {
	return i / bytesPerWord, i % bytesPerWord / bytesPerLimb, field.New(1 << (8 * (i % bytesPerLimb)))
}

// Pack is the words that a feed makes of one row.
func Pack(row []byte) []field.Ext {
	words := make([]field.Ext, (len(row)+bytesPerWord-1)/bytesPerWord)
	for i := 0; i < len(row); i += bytesPerLimb {
		var b [bytesPerLimb]byte
		copy(b[:], row[i:])
		word, limb, _ := place(i)
		words[word][limb] = field.New(uint32(b[0]) | uint32(b[1])<<8 | uint32(b[2])<<16)
	}
	return words
}

// Width counts a row's bytes.
func (f Feed) Width() (n int) {
	for _, w := range f.Widths {
		n += w
	}
	return n
}

func (f Feed) words() int { return (f.Width() + bytesPerWord - 1) / bytesPerWord }

// limbs packs all rows. Row k's j-th word is at j·Rows + k.
func (f Feed) limbs(parts Fed) (limbs [4][]field.Elem) {
	for i := range limbs {
		limbs[i] = make([]field.Elem, f.words()*f.Rows)
	}
	parallel.For(f.words(), func(j int) {
		line, factors := make([]field.Elem, f.Rows), make([]field.Elem, f.Rows)
		first := 0
		for _, part := range parts {
			for i := max(first, j*bytesPerWord); i < min(first+part.Outer, (j+1)*bytesPerWord); i++ {
				_, limb, factor := place(i)
				for k := range factors {
					factors[k] = factor
				}
				part.Read(line, (i-first)*f.Rows)
				field.MulBase(line, line, factors)
				sum := limbs[limb][j*f.Rows:][:f.Rows]
				field.AddBase(sum, sum, line)
			}
			first += part.Outer
		}
	})
	return limbs
}

func (f Feed) pack(parts Fed) []field.Ext {
	limbs := f.limbs(parts)
	words := make([]field.Ext, len(limbs[0]))
	for i := range words {
		words[i] = field.Ext{limbs[0][i], limbs[1][i], limbs[2][i], limbs[3][i]}
	}
	return words
}

// countBytes is how often each byte is fed.
func countBytes(feeds []Fed) []field.Elem {
	var counts [byteValues]int32
	for _, part := range slices.Concat(feeds...) {
		line := make([]field.Elem, part.Inner)
		for i := range part.Outer {
			part.Read(line, i*part.Inner)
			for _, e := range line {
				counts[uint8(e.Uint32())]++
			}
		}
	}
	elems := make([]field.Elem, byteValues)
	field.FromInt32s(elems, counts[:])
	return elems
}

// feedLists is the feeds' share of Shape.lists. coefs is the bus's.
func feedLists(shapes []Feed, feeds []Fed, coefs []field.Ext, counts logup.Column) (lists []logup.List) {
	if len(feeds) == 0 {
		return nil
	}
	address := publicWires
	for i, f := range shapes {
		words := logup.List{Len: f.words() * f.Rows, Columns: []logup.Column{logup.Counting(address)}, Coefs: coefs}
		for _, limb := range f.limbs(feeds[i]) {
			words.Columns = append(words.Columns, logup.Elems(limb))
		}
		lists, address = append(lists, words), address+words.Len
		for _, part := range feeds[i] {
			lists = append(lists, logup.List{Len: part.Inner * part.Outer, Columns: []logup.Column{part.Read}, Coefs: coefs[1:2]})
		}
	}
	return append(lists, logup.List{Len: byteValues, Columns: []logup.Column{logup.Counting(0)}, Coefs: coefs[1:2], Weights: counts})
}

// proveFeeds ties the feeds' lists, at their points, to the commitments.
func proveFeeds(t *transcript.Prover, opening *whir.Prover, shapes []Feed, l layout, feeds []Fed, points [][]field.Ext) {
	for i, f := range shapes {
		rowVars := poly.Vars(f.Rows)
		row, eq := points[0][:rowVars], poly.Eq(points[0][rowVars:])
		first := 0
		for j, part := range feeds[i] {
			coefs := make([]field.Ext, part.Outer)
			for c := range coefs {
				word, limb, factor := place(first + c)
				coefs[c] = eq[word].Mul(poly.Basis(limb)).Scale(factor)
			}
			share := sumcheck.Product{A: part.FixInner(row), B: poly.Vec(coefs, poly.Vars(part.Outer))}
			t.Send(field.Dot(share.A, share.B))
			channel := sumcheck.ProveProducts(t, []sumcheck.Product{share}, poly.Vars(part.Outer), 0)
			opening.Evaluate(l.fed[i][j], row, channel)

			opening.Evaluate(l.fed[i][j], points[1+j][:rowVars], points[1+j][rowVars:])
			first += part.Outer
		}
		points = points[1+len(f.Widths):]
	}
	if len(shapes) > 0 {
		opening.Evaluate(l.byteCounts, points[0], nil)
	}
}

// verifyFeeds checks the feeds' lists, and returns what they add to the bus.
func verifyFeeds(t *transcript.Verifier, opening *whir.Verifier, feeds []Feed, l layout, beta machine.Wire, results []logup.Result) machine.Wire {
	bus, bytes := machine.Zero, machine.Zero
	address := publicWires
	for i, f := range feeds {
		words, rowVars := results[0], poly.Vars(f.Rows)
		row, eq := words.Point[:rowVars], t.EqTable(words.Point[rowVars:], f.words())
		packed, first := machine.Zero, 0
		for j, width := range f.Widths {
			// The part's share of the words is Σ coefs[c]·part(row, c).
			coefs := make([]machine.Wire, width)
			for c := range coefs {
				word, limb, factor := place(first + c)
				coefs[c] = t.Mul(eq[word], t.Const(poly.Basis(limb).Scale(factor)))
			}
			share := t.Read(1)[0]
			channel, product := sumcheck.VerifyProducts(t, share, poly.Vars(width), 0)
			t.AssertEqual(t.Mul(opening.Evaluate(l.fed[i][j], row, channel), t.Evaluate(coefs, channel)), product, ErrFeed)

			r := results[1+j]
			t.AssertEqual(opening.Evaluate(l.fed[i][j], r.Point[:rowVars], r.Point[rowVars:]), r.Fingerprint, ErrFeed)
			packed, bytes, first = t.Add(packed, share), t.Add(bytes, r.Sum), first+width
		}
		n := f.words() * f.Rows
		addresses := t.MulAdd(t.Int(address), t.Below(n, words.Point), t.IndexBelow(n, words.Point))
		t.AssertEqual(t.MulAdd(beta, addresses, packed), words.Fingerprint, ErrFeed)
		bus, address, results = t.Add(bus, words.Sum), address+n, results[1+len(f.Widths):]
	}
	if len(feeds) > 0 {
		table := results[0]
		t.AssertEqual(opening.Evaluate(l.byteCounts, table.Point, nil), table.Weight, ErrByte)
		t.AssertEqual(t.Index(table.Point), table.Fingerprint, ErrByte)
		t.AssertEqual(bytes, table.Sum, ErrByte)
	}
	return bus
}
