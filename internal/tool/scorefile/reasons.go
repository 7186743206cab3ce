package scorefile

// This file gives a result's top reasons their columns in a table.

import (
	"errors"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/receipt"
)

// ReasonColumns returns the names of the top reasons as the outputs reason_1, reason_2 and so on, with an empty name for a rank
// that no reason has. A model without reasons has no such columns.
func ReasonColumns(top []receipt.Reason) (columns []receipt.Tensor) {
	if top == nil {
		return nil
	}
	for rank := range receipt.MaxTopReasons {
		column := receipt.Tensor{Name: fmt.Sprint("reason_", rank+1), Datatype: "BYTES", Text: []string{""}}
		if rank < len(top) {
			column.Text[0] = top[rank].Name
		}
		columns = append(columns, column)
	}
	return columns
}

// Columns returns what a table shows of a result: its outputs, and then its top reasons.
func (l Line) Columns() []receipt.Tensor {
	return slices.Concat(l.Outputs, ReasonColumns(l.TopReasons))
}

var errOtherReasons = errors.New("its top reasons are not those of its outputs")

// checkReasons holds the top reasons of a line, or the columns for them in a table, to those that follow from the row's outputs.
func (r Row) checkReasons(top []receipt.Reason, columns []receipt.Tensor) error {
	agrees := slices.Equal(r.TopReasons, top)
	if r.names != nil {
		agrees = slices.EqualFunc(columns, ReasonColumns(top), func(a, b receipt.Tensor) bool { return slices.Equal(a.Text, b.Text) })
	}
	if !agrees {
		return errOtherReasons
	}
	return nil
}
