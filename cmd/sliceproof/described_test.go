package main

import (
	"encoding/json"
	"os"
	"reflect"
	"testing"

	"github.com/sliceproof/sliceproof/receipt"
)

func TestVersionsThatDifferOnlyInLengthReadATableAlike(t *testing.T) {
	rules := func(datatype string, most int) []string {
		return cellRules(receipt.PortsCard([]receipt.Port{{Name: "x", Datatype: datatype, Shape: []int{1, receipt.Varying}, Lengths: []int{most}}}, nil))
	}
	if !reflect.DeepEqual(rules("FP32", 4), rules("FP32", 8)) || reflect.DeepEqual(rules("FP32", 4), rules("INT8", 4)) {
		t.Errorf("the rules are %q, %q and %q", rules("FP32", 4), rules("FP32", 8), rules("INT8", 4))
	}
}

func TestAValueIsEncodedOnlyIfEachVersionEncodesIt(t *testing.T) {
	encoding := func(columns ...int) *receipt.Card {
		lookUp := receipt.Reading{Columns: columns, Stages: []receipt.Stage{{Op: "Find", Values: []float64{7, 9}}}}
		return receipt.PortsCard([]receipt.Port{{Name: "x", Datatype: "FP32", Shape: []int{1, 3}, Readings: []receipt.Reading{lookUp}}}, nil)
	}
	if got := describeAlike([]*receipt.Card{encoding(0, 1), encoding(1, 2)})[0].Encoded; !reflect.DeepEqual(got, []bool{false, true, false}) {
		t.Errorf("got %v", got)
	}
}

// Python's reader runs those cases on the descriptions in the file, and Go's on the ports.
func TestTheCasesOfTablesDescribeTheirInputsAsTheProgramDoes(t *testing.T) {
	var file struct{ Inputs map[string]describedInput }
	text, err := os.ReadFile("../../test/tables/testdata/cases.json")
	if err == nil {
		err = json.Unmarshal(text, &file)
	}
	if err != nil || len(file.Inputs) == 0 {
		t.Fatal(err)
	}
	for name, want := range file.Inputs {
		if got := describeInputs([]receipt.Port{want.Port})[0]; !reflect.DeepEqual(got, want) {
			text, _ := json.Marshal(got)
			t.Errorf("%s: got %s", name, text)
		}
	}
}
