package circuit

import (
	"errors"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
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
// It is an array with a line for each of Width channels, and an entry in each line for each of Rows
// rows. A row's bytes arrive packed into extension elements, which go straight on the bus. Packing is
// linear, so a sum-check ties them to the array. A lookup shows that each entry is a byte, so that no
// other array packs to the same elements.
type Feed struct {
	Rows  int `json:"rows"` // a power of two
	Width int `json:"width"`
}

// A Fed is the prover's side of a feed: its array, and the commitment that whir.CommitAlone made to it.
type Fed struct {
	poly.Array
	Matrix *whir.Matrix
}

var (
	// ErrByte rejects a fed element that is not a byte.
	ErrByte = errors.New("a committed value is not a byte")
	// ErrFeed rejects extension elements or bytes other than the committed ones.
	ErrFeed = errors.New("the circuit was fed other bytes than were committed")
)

const (
	byteValues   = 256
	bytesPerLimb = 3
	bytesPerExt  = 4 * bytesPerLimb
)

// place is where a row's i-th byte goes.
func place(i int) (ext, limb int, factor field.Elem) {
	return i / bytesPerExt, i % bytesPerExt / bytesPerLimb, field.New(1 << (8 * (i % bytesPerLimb)))
}

// Pack is the extension elements that a feed makes of one row.
func Pack(row []byte) []field.Ext {
	exts := make([]field.Ext, PackedLen(len(row)))
	for i := 0; i < len(row); i += bytesPerLimb {
		var b [bytesPerLimb]byte
		copy(b[:], row[i:])
		ext, limb, _ := place(i)
		exts[ext][limb] = field.New(uint32(b[0]) | uint32(b[1])<<8 | uint32(b[2])<<16)
	}
	return exts
}

// PackedLen counts the extension elements that Pack makes of so many bytes.
func PackedLen(width int) int { return (width + bytesPerExt - 1) / bytesPerExt }

func (f Feed) exts() int { return PackedLen(f.Width) }

// limbs packs all rows. Row k's j-th extension element is at j·Rows + k.
func (f Feed) limbs(fed Fed) (limbs [4][]field.Elem) {
	for i := range limbs {
		limbs[i] = make([]field.Elem, f.exts()*f.Rows)
	}
	parallel.Ranges(f.Width, bytesPerExt*max(1, 1<<10/f.Rows), func(lo, hi int) {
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
	exts := make([]field.Ext, len(limbs[0]))
	for i := range exts {
		exts[i] = field.Ext{limbs[0][i], limbs[1][i], limbs[2][i], limbs[3][i]}
	}
	return exts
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

// feedLists returns the feeds' lists, in the order of Shape.lists. coefs is β, 1, X, X², X³.
func feedLists(shapes []Feed, feeds []Fed, coefs []field.Ext, counts logup.Column) (lists []logup.List) {
	if len(feeds) == 0 {
		return nil
	}
	address := publicWires
	for i, f := range shapes {
		exts := logup.List{Len: f.exts() * f.Rows, Columns: []logup.Column{logup.Counting(address)}, Coefs: coefs}
		for _, limb := range f.limbs(feeds[i]) {
			exts.Columns = append(exts.Columns, logup.Elems(limb))
		}
		bytes := logup.List{Len: f.Width * f.Rows, Columns: []logup.Column{feeds[i].Read}, Coefs: coefs[1:2]}
		lists, address = append(lists, exts, bytes), address+exts.Len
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
			ext, limb, factor := place(c)
			coefs[c] = eq[ext].Mul(poly.Basis(limb)).Scale(factor)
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

// Packing gives the weight of each of a row's bytes in the extension of its packed elements, at the point ext (protocol.md, section
// 7.1, "Feeds"). Byte 12·j + 3·limb + k counts eq(ext, j)·X^limb·256^k times. The last two factors are products over the bits of
// limb and of k, and so multiples of an eq. So the weight is scale times that of the three unknowns whose strides add up to the byte's place.
func Packing(m *machine.Machine, width int, ext []machine.Wire) (_ []machine.Unknown, scale field.Ext) {
	scale = field.ExtOne
	powers := func(x field.Ext) (at []machine.Wire) {
		for range 2 {
			sum := x.Add(field.ExtOne)
			at, scale, x = append(at, m.Const(x.Mul(sum.Inv()))), scale.Mul(sum), x.Square()
		}
		return at
	}
	limb, k := powers(poly.Basis(1)), powers(field.Lift(field.New(byteValues)))
	return []machine.Unknown{
		{Length: PackedLen(width), Stride: bytesPerExt, At: ext},
		{Length: bytesPerExt / bytesPerLimb, Stride: bytesPerLimb, At: limb},
		{Length: bytesPerLimb, Stride: 1, At: k},
	}, scale
}

// packing is the extension of the matrix that packs a row's bytes into extension elements (protocol.md, section 7.1, "Feeds").
func (f Feed) packing(m *machine.Machine, ext, channel []machine.Wire) machine.Wire {
	unknowns, scale := Packing(m, f.Width, ext)
	return m.Mul(m.Mul(m.Const(scale), m.AllZero(ext[poly.Vars(f.exts()):])),
		m.Solutions(0, append(unknowns, machine.Unknown{Length: f.Width, Stride: -1, At: channel})...))
}

// verifyFeeds checks the feeds' lists, and returns what they add to the bus
// (protocol.md, section 7.1, "Feeds").
func verifyFeeds(t *transcript.Verifier, opening *whir.Verifier, feeds []Feed, l layout, beta machine.Wire, results []logup.Result) machine.Wire {
	bus, bytes := machine.Zero, machine.Zero
	address := publicWires
	for i, f := range feeds {
		exts, looked, rowVars := results[0], results[1], poly.Vars(f.Rows)
		row, packed := exts.Point[:rowVars], t.Read(1)[0]
		channel, product := sumcheck.VerifyProducts(t, packed, poly.Vars(f.Width), 0)
		t.AssertEqual(t.Mul(opening.Evaluate(l.fed[i], row, channel), f.packing(t.Machine, exts.Point[rowVars:], channel)), product, ErrFeed)
		t.AssertEqual(opening.Evaluate(l.fed[i], looked.Point[:rowVars], looked.Point[rowVars:]), looked.Fingerprint, ErrFeed)
		bytes = t.Add(bytes, looked.Sum)

		n := f.exts() * f.Rows
		addresses := t.MulAdd(t.Int(address), t.Below(n, exts.Point), t.IndexBelow(n, exts.Point))
		t.AssertEqual(t.MulAdd(beta, addresses, packed), exts.Fingerprint, ErrFeed)
		bus, address, results = t.Add(bus, exts.Sum), address+n, results[2:]
	}
	if len(feeds) > 0 {
		table := results[0]
		t.AssertEqual(opening.Evaluate(l.byteCounts, table.Point, nil), table.Weight, ErrByte)
		t.AssertEqual(t.Index(table.Point), table.Fingerprint, ErrByte)
		t.AssertEqual(bytes, table.Sum, ErrByte)
	}
	return bus
}
