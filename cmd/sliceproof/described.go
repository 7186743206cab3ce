package main

import (
	"slices"

	"github.com/sliceproof/sliceproof/receipt"
)

// A describedInput is an input as commands print it in JSON, for a client that makes requests of a table.
type describedInput struct {
	receipt.Port
	// Missing has, for each value of an input of strings, what a null stands for, or nil if that would be a guess.
	Missing []*string `json:"missing,omitempty"`
	// NaN is the same for a NaN, which can't be Python's None.
	NaN []*string `json:"nan,omitempty"`
	// Encoded says, for each value of an input of numbers, whether the model looks it up among categories. It is nil if none is.
	Encoded []bool `json:"encoded,omitempty"`
	// Bound is the port's IsBound.
	Bound bool `json:"bound,omitempty"`
}

func describeInputs(ports []receipt.Port) []describedInput {
	card, inputs := receipt.PortsCard(ports, nil), make([]describedInput, len(ports))
	encoded := card.Encoded()
	for i, p := range ports {
		inputs[i].Port, inputs[i].Bound = p, p.IsBound()
		if p.Datatype != "BYTES" && slices.Contains(encoded[i], true) {
			inputs[i].Encoded = encoded[i]
		}
		for k := 0; p.Datatype == "BYTES" && k < p.Width(); k++ {
			gap := card.Gap(i, k)
			inputs[i].Missing = append(inputs[i].Missing, filled(gap))
			gap.None = gap.Text == "None"
			inputs[i].NaN = append(inputs[i].NaN, filled(gap))
		}
	}
	return inputs
}

// describeAlike describes the inputs that some versions share. A value counts as encoded only if it is in each.
func describeAlike(cards []*receipt.Card) []describedInput {
	inputs := describeInputs(cards[0].Inputs)
	for _, card := range cards[1:] {
		for i, encoded := range card.Encoded() {
			shared := inputs[slices.IndexFunc(inputs, func(p describedInput) bool { return p.Name == card.Inputs[i].Name })].Encoded
			for k := range shared {
				shared[k] = shared[k] && encoded[k]
			}
		}
	}
	return inputs
}

func filled(gap receipt.Gap) *string {
	text, err := gap.Fill(true)
	if err != nil {
		return nil
	}
	return &text
}
