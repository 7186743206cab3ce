package main

import (
	"testing"

	"github.com/sliceproof/sliceproof/receipt"
)

func TestNoInputGetsAnothersName(t *testing.T) {
	for names, taken := range map[string]bool{"Amount,days": true, "paid,age": true, "days,amount": false, "days  ,amount\t": false} {
		inputs := []receipt.Port{{Name: "amount", Shape: []int{1, 1}}, {Name: "days", Shape: []int{1, 1}}}
		if err := (columnsFlag{[]string{names}}).nameColumns(inputs); (err == nil) != taken {
			t.Errorf("%s: %v", names, err)
		}
	}
}
