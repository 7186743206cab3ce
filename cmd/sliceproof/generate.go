package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/receipt"
)

func init() {
	modelCommands = append(modelCommands, &struct {
		Generate generateCmd `cmd:"" help:"Write a quantized model with random weights, and requests for it."`
	}{})
}

type generateCmd struct {
	File string `arg:"" help:"The ONNX file to write."`
	Size string `enum:"demo,large" default:"demo" help:"Where to start from: demo is a small fraud model, and large has 60M parameters in 64 layers."`
	Seed uint64 `help:"Each seed gives another version of the same shape."`

	Layers     int `placeholder:"N" help:"Dense layers."`
	Parameters int `placeholder:"N" xor:"width" help:"Choose the width and inputs to reach so many parameters."`
	Width      int `placeholder:"N" xor:"width" help:"Of a hidden layer, give or take a tenth."`
	Inputs     int `placeholder:"N" help:"Values in a claim."`
	Outputs    int `placeholder:"N" help:"Scores for a claim."`

	Requests string `placeholder:"R.jsonl" help:"Also write requests for the model, one a line."`
	Count    uint   `default:"16" help:"How many requests."`
}

func (c *generateCmd) Run(_ context.Context, con *console) error {
	spec, err := c.spec()
	if err != nil {
		return usageError(err)
	}
	if err := durable.Overwrite(c.File, synth.Generate(spec), 0o666); err != nil {
		return err
	}
	if c.Requests != "" {
		if err := durable.Stream(c.Requests, 0o666, func(w io.Writer) error { return c.writeRequests(w, spec) }); err != nil {
			return err
		}
	}
	con.result(map[string]any{"parameters": spec.Parameters(), "layers": spec.Layers, "inputs": spec.Inputs, "outputs": spec.Outputs},
		"%s has %d parameters in %d layers, and takes %d values", c.File, spec.Parameters(), spec.Layers, spec.Inputs)
	return nil
}

func (c *generateCmd) spec() (synth.Spec, error) {
	s := synth.Demo
	if c.Size == "large" {
		s = synth.Large
	}
	s.Layers = cmp.Or(c.Layers, s.Layers)
	if err := s.Check(); err != nil {
		return s, err
	}
	if c.Parameters < 0 {
		return s, errors.New("--parameters must be at least 1")
	} else if c.Parameters > 0 {
		s = synth.Sized(c.Parameters, s.Layers)
	}
	s.Width, s.Inputs, s.Outputs = cmp.Or(c.Width, s.Width), cmp.Or(c.Inputs, s.Inputs), cmp.Or(c.Outputs, s.Outputs)
	s.Seed = c.Seed
	return s, s.Check()
}

func (c *generateCmd) writeRequests(file io.Writer, spec synth.Spec) (err error) {
	w := bufio.NewWriter(file)
	for k := uint(0); k < c.Count && err == nil; k++ {
		t := receipt.Tensor{Name: synth.InputName, Shape: []int{1, spec.Inputs}, Datatype: "FP32"}
		for _, v := range synth.Claims(1, spec.Inputs, uint64(k))[0] {
			t.Data = append(t.Data, math.Round(float64(v)*1000)/1000) // as short as it was meant
		}
		err = json.NewEncoder(w).Encode(&receipt.Request{ID: fmt.Sprint("claim-", k), Inputs: []receipt.Tensor{t}})
	}
	return cmp.Or(err, w.Flush())
}
