package main

import "github.com/sliceproof/sliceproof/receipt"

// A describedInput is an input as commands print it in JSON, for a client that makes requests of a table.
type describedInput struct {
	receipt.Port
	// Missing has, for each value of an input of strings, what a null stands for, or nil if that would be a guess.
	Missing []*string `json:"missing,omitempty"`
}

func describeInputs(ports []receipt.Port) []describedInput {
	card, inputs := receipt.PortsCard(ports, nil), make([]describedInput, len(ports))
	for i, p := range ports {
		inputs[i].Port = p
		for k := 0; p.Datatype == "BYTES" && k < p.Width(); k++ {
			inputs[i].Missing = append(inputs[i].Missing, nil)
			if text, err := card.Gap(i, k).Fill(true); err == nil {
				inputs[i].Missing[k] = &text
			}
		}
	}
	return inputs
}
