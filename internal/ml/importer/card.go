package importer

// This file adds to a model what its card says, and what decides no output.

import (
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/importer/trees"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/receipt"
)

// Version goes up with every release that makes another model of some file. A card has it, so that whoever recomputes a
// commitment knows which releases can. Cards of format 1 have none: they are all of version 1, which is release 0.1.0's.
const Version = 2

// laterVersion is in the cards of the few files that release 0.2.0 made another model of, so that all others keep their commitments.
// They have a long inner softmax, a softmax or a normalization of bytes, or trees after columns of strings that differ in their categories.
const laterVersion = trees.WithCategories

func describe(m *model.Model, g *onnx.Graph) error {
	m.Importer = max(m.Importer, Version)
	if err := receipt.NameColumns(m.Inputs, g.Columns); err != nil {
		return fmt.Errorf("the file's %s: %w", onnx.ColumnsKey, err)
	}
	if err := nameReasons(m, g.Reasons); err != nil {
		return fmt.Errorf("the file's %s: %w", onnx.ReasonsKey, err)
	}
	return nil
}

func nameReasons(m *model.Model, names []string) error {
	const output = "reasons"
	if names == nil {
		return nil
	}
	at := slices.IndexFunc(m.Outputs, func(p receipt.Port) bool { return p.Name == output })
	if at < 0 {
		return fmt.Errorf("the model has no output %q", output)
	}
	m.Outputs[at].Reasons = names
	return receipt.CheckPorts(m.Inputs, m.Outputs)
}
