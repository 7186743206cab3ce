package circuit

import (
	"errors"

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
// It is an array with a line for each of Width channels, and an element in each line for each of Rows rows.
// A row's bytes arrive packed into words. The words go straight on the bus, and since packing is
// linear, a sum-check ties them to the array. A lookup holds each element to a
// byte, so that no other elements give the same words.
type Feed struct {
	Rows  int `json:"rows"` // a power of two
	Width int `json:"width"`
}

// A Fed is the prover's side of a feed, with its whir.CommitAlone.
type Fed struct {
	poly.Array
	Matrix *whir.Matrix
}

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

func (f Feed) words() int { return (f.Width + bytesPerWord - 1) / bytesPerWord }

// limbs packs all rows. Row k's j-th word is at j·Rows + k.
func (f Feed) limbs(fed Fed) (limbs [4][]field.Elem) {
	for i := range limbs {
		limbs[i] = make([]field.Elem, f.words()*f.Rows)
	}
	parallel.Ranges(f.Width, bytesPerWord*max(1, 1<<10/f.Rows), func(lo, hi int) {
		line, factors := make([]field.Elem, f.Rows), make([]field.Elem, f.Rows)
		for i := lo; i < hi; i++ {
			j, limb, factor := place(i)
			for k := range factors {
				factors[k] = factor
			}
			fed.Read(line, i*f.Rows)
			field.MulBase(line, line, factors)
			sum := limbs[limb][j*f.Rows:][:f.Rows]
			field.AddBase(sum, sum, line)
		}
	})
	return limbs
}

func (f Feed) pack(fed Fed) []field.Ext {
	limbs := f.limbs(fed)
	words := make([]field.Ext, len(limbs[0]))
	for i := range words {
		words[i] = field.Ext{limbs[0][i], limbs[1][i], limbs[2][i], limbs[3][i]}
	}
	return words
}

// countBytes is how often each byte is fed.
func countBytes(feeds []Fed) []field.Elem {
	var counts [byteValues]int32
	for _, fed := range feeds {
		line := make([]field.Elem, fed.Inner)
		for i := range fed.Outer {
			fed.Read(line, i*fed.Inner)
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
		bytes := logup.List{Len: f.Width * f.Rows, Columns: []logup.Column{feeds[i].Read}, Coefs: coefs[1:2]}
		lists, address = append(lists, words, bytes), address+words.Len
	}
	bytes, weights := []logup.Column{logup.Counting(0)}, []logup.Column{counts}
	return append(lists, logup.List{Len: byteValues, Columns: bytes, Coefs: coefs[1:2], Weights: weights})
}

// proveFeeds ties the feeds' lists, at their points, to the commitments.
func proveFeeds(t *transcript.Prover, opening *whir.Prover, shapes []Feed, l layout, feeds []Fed, points [][]field.Ext) {
	for i, f := range shapes {
		rowVars := poly.Vars(f.Rows)
		row, eq := points[0][:rowVars], poly.Eq(points[0][rowVars:])
		coefs := make([]field.Ext, f.Width)
		for c := range coefs {
			word, limb, factor := place(c)
			coefs[c] = eq[word].Mul(poly.Basis(limb)).Scale(factor)
		}
		packed := sumcheck.Product{A: feeds[i].FixInner(row), B: poly.Vec(coefs, poly.Vars(f.Width))}
		t.Send(field.Dot(packed.A, packed.B))
		channel := sumcheck.ProveProducts(t, []sumcheck.Product{packed}, poly.Vars(f.Width), 0)
		opening.Evaluate(l.fed[i], row, channel)

		opening.Evaluate(l.fed[i], points[1][:rowVars], points[1][rowVars:])
		points = points[2:]
	}
	if len(shapes) > 0 {
		opening.Evaluate(l.byteCounts, points[0], nil)
	}
}

// packing is the extension of the matrix that packs a row's bytes into words: byte 12·word + 3·limb +
// k counts X^limb·256^k times (protocol.md, section 7.1, "Feeds"). That factor is a product over the
// bits of limb and of k, and so a multiple of an eq.
func (f Feed) packing(m *machine.Machine, word, channel []machine.Wire) machine.Wire {
	scale := field.ExtOne
	powers := func(x field.Ext) (at []machine.Wire) {
		for range 2 {
			sum := x.Add(field.ExtOne)
			at, scale, x = append(at, m.Const(x.Mul(sum.Inv()))), scale.Mul(sum), x.Square()
		}
		return at
	}
	limb, k, wordVars := powers(poly.Basis(1)), powers(field.Lift(field.New(byteValues))), poly.Vars(f.words())
	return m.Mul(m.Mul(m.Const(scale), m.AllZero(word[wordVars:])), m.Solutions(0,
		machine.Unknown{Length: f.words(), Stride: bytesPerWord, At: word},
		machine.Unknown{Length: bytesPerWord / bytesPerLimb, Stride: bytesPerLimb, At: limb},
		machine.Unknown{Length: bytesPerLimb, Stride: 1, At: k},
		machine.Unknown{Length: f.Width, Stride: -1, At: channel}))
}

// verifyFeeds checks the feeds' lists, and returns what they add to the bus
// (protocol.md, section 7.1, "Feeds").
func verifyFeeds(t *transcript.Verifier, opening *whir.Verifier, feeds []Feed, l layout, beta machine.Wire, results []logup.Result) machine.Wire {
	bus, bytes := machine.Zero, machine.Zero
	address := publicWires
	for i, f := range feeds {
		words, looked, rowVars := results[0], results[1], poly.Vars(f.Rows)
		row, packed := words.Point[:rowVars], t.Read(1)[0]
		channel, product := sumcheck.VerifyProducts(t, packed, poly.Vars(f.Width), 0)
		t.AssertEqual(t.Mul(opening.Evaluate(l.fed[i], row, channel), f.packing(t.Machine, words.Point[rowVars:], channel)), product, ErrFeed)
		t.AssertEqual(opening.Evaluate(l.fed[i], looked.Point[:rowVars], looked.Point[rowVars:]), looked.Fingerprint, ErrFeed)
		bytes = t.Add(bytes, looked.Sum)

		n := f.words() * f.Rows
		addresses := t.MulAdd(t.Int(address), t.Below(n, words.Point), t.IndexBelow(n, words.Point))
		t.AssertEqual(t.MulAdd(beta, addresses, packed), words.Fingerprint, ErrFeed)
		bus, address, results = t.Add(bus, words.Sum), address+n, results[2:]
	}
	if len(feeds) > 0 {
		table := results[0]
		t.AssertEqual(opening.Evaluate(l.byteCounts, table.Point, nil), table.Weight, ErrByte)
		t.AssertEqual(t.Index(table.Point), table.Fingerprint, ErrByte)
		t.AssertEqual(bytes, table.Sum, ErrByte)
	}
	return bus
}
