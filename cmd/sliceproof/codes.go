package main

// A text has no types. So a CSV file of a categorical column has its values, and looks just like one with the codes that exported
// trees take. Only the model's file shows the danger, and only the user knows which the table has.

import (
	"context"
	"errors"
	"fmt"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/tool/csvinput"
	"github.com/sliceproof/sliceproof/receipt"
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
	input, index, found := importer.FirstCode(file, importer.Options{})
	if !found {
		return nil
	}
	return errCodes(fmt.Sprintf("value %d of %q", index+1, input))
}

func errCodes(value string) error {
	return fmt.Errorf("its trees take %s as a category's code, and a table of the categories' own values would get wrong scores. "+
		"A fitted model that is given to prepare takes those values", value)
}

func needsCodesFlag(model any, why error) error {
	return fmt.Errorf("%v: %w. If the table has the codes of training, add --codes", model, why)
}

// refuseCodes returns nil unless the cluster says of one of some versions that it takes codes.
func refuseCodes(ctx context.Context, config client.Config, versions []receipt.Digest) error {
	network, err := client.New(config)
	if err != nil {
		return err
	}
	defer network.Close()
	for _, version := range versions {
		// A version that is not found takes no new request.
		if codes, err := network.TakesCodes(ctx, version); err != nil && !errors.Is(err, client.ErrNotFound) {
			return clientError(err)
		} else if codes {
			return needsCodesFlag(version, errCodes("some column"))
		}
	}
	return nil
}
