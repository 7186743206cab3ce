// Package logup is zk/logup, line for line, on the sextic field.
package logup

import (
	"errors"

	"github.com/sliceproof/sliceproof/internal/zk/sextic/field"
	"github.com/sliceproof/sliceproof/internal/zk/sextic/poly"
)

// A Shape is what the verifier knows of a list.
type Shape struct {
	Len      int
	Weighted bool // otherwise every weight is one, the padding's too
}

// Depth is the number of variables of the padded list.
func (s Shape) Depth() int { return max(1, poly.Vars(s.Len)) }

// ErrTooMany refuses lists so long that a count of tuples could wrap around.
var ErrTooMany = errors.New("too many lookups for the field")

// Fractions counts the lists' fractions, padding included.
func Fractions(shapes []Shape) (n int64, err error) {
	for _, s := range shapes {
		n += 1 << s.Depth()
	}
	if n >= field.P {
		return n, ErrTooMany
	}
	return n, nil
}

// A Column writes its entries from offset on into dst. It is never asked for
// more than its list has.
type Column func(dst []field.Elem, offset int)

// Elems is the column that holds values.
func Elems(values []field.Elem) Column {
	return func(dst []field.Elem, offset int) { copy(dst, values[offset:]) }
}

// Bytes is the column that holds values.
func Bytes(values []uint8) Column {
	return func(dst []field.Elem, offset int) { field.FromBytes(dst, values[offset:offset+len(dst)]) }
}

// Ints is the column that holds values.
func Ints(values []int32) Column {
	return func(dst []field.Elem, offset int) { field.FromInt32s(dst, values[offset:offset+len(dst)]) }
}

// A List is the prover's side of a Shape. Entry i's fingerprint is
// Σ Coefs[j]·Columns[j][i]. A column whose coefficient is a power of X is simply a
// limb, and costs no multiplications.
type List struct {
	Len     int
	Columns []Column
	Coefs   []field.Ext
	Weights Column // nil if every weight is one
}
