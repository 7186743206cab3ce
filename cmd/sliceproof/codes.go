package main

// A text has no types. So a CSV file of a categorical column has its values, and looks just like one with the codes that exported
// trees take. Only the model's file shows the danger, and only the user knows which the table has.

import (
	"fmt"
	"math"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/importer/trees"
	"github.com/sliceproof/sliceproof/internal/tool/csvinput"
)

type codesFlag struct {
	// Codes gains no time. It is off because a table with the categories' values then gets wrong scores, with no mark. Turn it on once
	// the table has the codes of training. See journal/categorical-columns.md.
	Codes bool `help:"The table has the codes of its categories, and not their values. Needed only for exported trees that split on categories."`
}

// doubts reports whether a file of requests is a table of which nobody has said that it has codes.
func (f codesFlag) doubts(requests string) bool { return csvinput.Named(requests) && !f.Codes }

// takesCodes returns nil unless a file, which has been imported, has trees that take a categorical column's codes.
func takesCodes(file onnx.File) error {
	g, err := onnx.ReadOutline(file, math.MaxInt32)
	if err != nil {
		return err
	}
	input, index, found := trees.FirstCode(g)
	if !found {
		return nil
	}
	return fmt.Errorf("its trees take value %d of %q as a category's code, and a table of the categories' own values would get wrong scores. "+
		"A fitted model that is given to prepare takes those values", index+1, input)
}
