package circuit

import (
	"encoding/json"

	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/logup"
	"github.com/sliceproof/sliceproof/internal/zk/soundness"
	"github.com/sliceproof/sliceproof/internal/zk/veil"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
)

// A Shape is all that a verifier knows of a circuit, but for its wiring. A circuit
// with fewer rows is padded.
type Shape struct {
	Hashes int `json:"hashes"`
	Gates  int `json:"gates"`
	// Wides counts the wide hashes. A shape with none has no table for them.
	Wides   int         `json:"wides,omitempty"`
	Feeds   []Feed      `json:"feeds,omitempty"`
	Opening whir.Params `json:"opening"`
	// Format1 is for the one shape that release 0.1.0 sealed in (protocol.md, section 13).
	Format1 bool `json:"-"`
}

// A Key verifies the proofs of one circuit.
type Key struct {
	Shape
	// Wiring is the commitment to the key's columns.
	Wiring hash.Digest
}

// digest starts the transcript. The wiring follows it, so that no challenge is drawn before
// the whole key is fixed.
func (s Shape) digest() hash.Digest {
	shape, err := json.Marshal(s)
	if err != nil {
		panic(err)
	}
	return hash.Text("circuit shape", shape)
}

// wideTranscript says whether the transcript takes its messages in with the wide permutation. That of a hiding proof never does,
// since its simulator programs only Compress.
func (s Shape) wideTranscript() bool { return s.Opening.Wide && !s.Opening.Hiding }

// The matrices of a proof, in the order of opening. The feeds' follow.
const (
	keyMatrix = iota
	witnessMatrix
)

// A layout says where everything is committed.
type layout struct {
	matrices     []whir.Layout
	key, witness []whir.Ref // by table
	byteCounts   whir.Ref   // how often each byte is fed
	fed          []whir.Ref // by feed
}

// tables returns the tables that the shape has.
func (s Shape) tables() []table {
	if s.Format1 {
		return format1Tables
	}
	if s.Wides == 0 {
		return tables[:wides]
	}
	return tables[:]
}

func (s Shape) rows() []int {
	return []int{hashes: s.Hashes, gates: s.Gates, wides: s.Wides}[:len(s.tables())]
}

func (s Shape) layout(logRows int) layout {
	l := layout{matrices: []whir.Layout{keyMatrix: {LogRows: logRows, Key: true}, witnessMatrix: {LogRows: logRows}}}
	add := func(matrix, inner, outer int) whir.Ref {
		return whir.Ref{Matrix: matrix, Block: l.matrices[matrix].Add(inner, outer)}
	}
	for i, rows := range s.rows() {
		l.key = append(l.key, add(keyMatrix, rows, tables[i].key))
		l.witness = append(l.witness, add(witnessMatrix, rows, len(s.tables()[i].committed())))
	}
	if len(s.Feeds) > 0 {
		l.byteCounts = add(witnessMatrix, byteValues, 1)
	}
	for _, f := range s.Feeds {
		matrix, block := whir.Alone(logRows, f.Rows, f.Width)
		l.fed = append(l.fed, whir.Ref{Matrix: len(l.matrices), Block: block})
		l.matrices = append(l.matrices, matrix)
	}
	return l
}

// Layouts returns the layouts of the matrices that a proof opens, for matrices of 2^logRows rows.
func (s Shape) Layouts(logRows int) []whir.Layout { return s.layout(logRows).matrices }

// lists is the sums of fractions: one for each cell of each table, for each feed
// one of its extension elements and one of its bytes, and last the table of bytes.
func (s Shape) lists() (lists []logup.Shape) {
	for i, rows := range s.rows() {
		for range tables[i].cells {
			lists = append(lists, logup.Shape{Len: rows, Weighted: true})
		}
	}
	for _, f := range s.Feeds {
		lists = append(lists, logup.Shape{Len: f.exts() * f.Rows}, logup.Shape{Len: f.Width * f.Rows})
	}
	if len(s.Feeds) > 0 {
		lists = append(lists, logup.Shape{Len: byteValues, Weighted: true})
	}
	return lists
}

// Profile is what the soundness of a proof depends on. It fails if the bus is too
// long to be sound at all.
func (s Shape) Profile() (soundness.Profile, error) {
	fractions, err := logup.Fractions(append(s.lists(), logup.Shape{Len: publicWires}))
	return soundness.New(s.Opening, s.Layouts(s.Opening.LogRows), fractions, s.degree()), err
}

// degree bounds the longest random combinations: of a table's constraints and claims, of
// the trees' two claims each, and of the claims opened.
func (s Shape) degree() (degree int) {
	for _, t := range s.tables() {
		degree = max(degree, t.witness+2*len(s.lists()))
	}
	if s.Opening.Hiding {
		degree = max(degree, veil.MaxAssertions)
	}
	return degree
}

func (s Shape) busGrind() int {
	p, _ := s.Profile()
	return p.LookupGrind
}
