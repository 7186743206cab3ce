package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/receipt"
)

func init() {
	modelCommands = append(modelCommands, &struct {
		Inspect inspectCmd `cmd:"" help:"Show a model's layers, its cuts, what its card makes public and what proving would cost, or every node that is not supported."`
	}{})
}

type inspectCmd struct {
	modelFile
	Costs bool `default:"true" negatable:"" help:"Estimate what proving would cost, which takes most of the time."`
}

type inspection struct {
	Parameters int              `json:"parameters"`
	Slices     int              `json:"slices"`
	Salted     bool             `json:"salted"`
	Inputs     []describedInput `json:"inputs"`
	Outputs    []receipt.Port   `json:"outputs"`
	Layers     []inspectedLayer `json:"layers"`
	Costs      []proof.Estimate `json:"costs"`
}

// An inspectedLayer is one op, with all that import has folded into it.
type inspectedLayer struct {
	Slice int    `json:"slice"`
	Node  string `json:"node"`
	Kind  string `json:"kind"`
	In    int    `json:"in"`
	Out   int    `json:"out"`
}

func (c *inspectCmd) Run(ctx context.Context, con *console) error {
	m, err := c.load(con)
	if unsupported, ok := errors.AsType[*importer.UnsupportedError](err); ok && !con.json {
		for _, n := range unsupported.Nodes {
			con.result(nil, "%v", n)
		}
		return fmt.Errorf("%s can't be proved as it is (unsupported nodes: %d)", c.File, len(unsupported.Nodes))
	}
	if err != nil {
		return err
	}
	cuts := m.Cut(max(c.Slices, 2))
	report := inspection{Parameters: m.Parameters, Slices: len(cuts), Salted: len(m.Salt) > 0, Inputs: describeInputs(m.Inputs), Outputs: m.Outputs}
	for i, cut := range cuts {
		for _, op := range m.Ops[cut.First:cut.End] {
			if kindOf(op) == "sum" { // which only rearranges, and costs nothing
				continue
			}
			layer := inspectedLayer{Slice: i, Node: op.Name, Kind: kindOf(op), Out: m.Tensors[op.Out].Shape.Len()}
			for _, t := range op.In() {
				if m.Tensors[t].Constant == nil {
					layer.In += m.Tensors[t].Shape.Len()
				}
			}
			report.Layers = append(report.Layers, layer)
		}
	}
	if c.Costs {
		if report.Costs, err = proof.EstimateCosts(ctx, m, c.cuts()); err != nil {
			err = fmt.Errorf("%s: %w", c.File, err)
		}
	}
	con.result(report, "%s", report.text())
	return err
}

func kindOf(op model.Op) string {
	if sum, ok := op.Func.(*model.Sum); ok && sum.Multiplies() {
		return "product"
	}
	return strings.ToLower(strings.TrimPrefix(fmt.Sprintf("%T", op.Func), "*model."))
}

func (r inspection) text() string {
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "%d parameters in %d slices\n\n", r.Parameters, r.Slices)
	var inputs []receipt.Port
	for _, p := range r.Inputs {
		inputs = append(inputs, p.Port)
		fmt.Fprintf(w, "input\t%q\t%s %v\t%s\n", p.Name, p.Datatype, p.Shape, describePort(p.Port))
	}
	for _, p := range r.Outputs {
		fmt.Fprintf(w, "output\t%q\t%s %v\t%s\n", p.Name, p.Datatype, p.Shape, describePort(p))
	}
	lengths := receipt.Lengths(inputs)
	if lengths != nil {
		fmt.Fprintf(w, "A request chooses the length %d, from 1 to %d. Its receipt shows a class that holds it, one of %v. The layers below are the longest's.\n", receipt.Varying, slices.Max(lengths), lengths)
	}
	fmt.Fprintf(w, "\nThe %s.\n", describeCard(slices.Concat(inputs, r.Outputs)))
	for _, p := range slices.Concat(inputs, r.Outputs) {
		for _, line := range publicConstants(p) {
			fmt.Fprintf(w, "public\t%q\t%s\n", p.Name, line)
		}
	}
	if r.Outputs[len(r.Outputs)-1].Flag {
		fmt.Fprintf(w, "Each receipt also shows whether its result is marked: by a value that the file lists under %q, or by one that floats can't take.\n", onnx.WatchKey)
	}
	if r.Salted {
		fmt.Fprintln(w, "The file has a salt, so the card's digests can't confirm a guess at the model. Its constants still can, if the guess is of the whole file.")
	} else {
		fmt.Fprintf(w, "The file has no salt, so the card confirms a right guess at the model. To add one, put random text in its metadata under %q.\n", onnx.SaltKey)
	}
	fmt.Fprint(w, "\nslice\tlayer\tin\tout\tnode\n")
	for i, l := range r.Layers {
		if i == 0 || r.Layers[i-1].Slice != l.Slice {
			fmt.Fprint(w, l.Slice)
		}
		fmt.Fprintf(w, "\t%s\t%d\t%d\t%.80q\n", l.Kind, l.In, l.Out, l.Node)
	}
	if len(r.Costs) > 0 {
		fmt.Fprint(w, "\nRough cost of proving, on a recent core with AVX-512:\n")
		if lengths != nil {
			fmt.Fprint(w, "length\t")
		}
		fmt.Fprint(w, "slices\tbatch\tcore-seconds\tfor each request\tlargest task\n")
	}
	for _, c := range r.Costs {
		if lengths != nil {
			fmt.Fprintf(w, "%d\t", c.Length)
		}
		fmt.Fprintf(w, "%d\t%d\t%.1f\t%.2g\t%d MiB\n", c.Slices, c.Rows, c.CoreSeconds, c.CoreSeconds/float64(c.Rows), c.Memory>>20)
	}
	w.Flush()
	return strings.TrimSpace(text.String())
}
