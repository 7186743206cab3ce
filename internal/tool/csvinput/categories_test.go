package csvinput

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/receipt"
)

func TestACategoricalColumnIsANumberOnlyForAnEncoder(t *testing.T) {
	lookUp := func(column int) receipt.Port {
		p := wide("x", "FP32", "plain", "zone")
		p.Readings = []receipt.Reading{{Columns: []int{column}, Stages: []receipt.Stage{{Op: "Find", Values: []float64{7, 9}}}}, {Key: 4}}
		return p
	}
	for _, writer := range []string{"pandas", "fastparquet", "copied", "arrow", "enum", "polars"} {
		path := "testdata/category-" + writer + ".parquet"
		for _, p := range []receipt.Port{one("zone", "FP32"), one("zone", "INT64"), lookUp(0)} {
			if got, err := readFile(t, path, p); !strings.Contains(fmt.Sprint(err), `"zone" is categorical`) {
				t.Errorf("%s: got %s, %v", writer, got, err)
			}
		}
		for want, p := range map[string]receipt.Port{
			"\n1[7]\n2[9]\n3[7]":             one("plain", "FP32"), // which has Parquet's dictionary encoding
			"\n1[7 7]\n2[9 9]\n3[7 7]":       lookUp(1),
			"\n1[\"7\"]\n2[\"9\"]\n3[\"7\"]": one("zone", "BYTES"),
		} {
			if got, err := readFile(t, path, p); got != want || err != nil {
				t.Errorf("%s, %s: got %s, %v", writer, p.Name, got, err)
			}
		}
	}
}

func TestACategoricalColumnNeedsEachVersionsEncoder(t *testing.T) {
	card := func(stages ...receipt.Stage) *receipt.Card {
		p := one("zone", "FP32")
		p.Readings = []receipt.Reading{{Stages: stages}}
		return receipt.PortsCard([]receipt.Port{p}, nil)
	}
	find, floor := receipt.Stage{Op: "Find", Values: []float64{7, 9}}, receipt.Stage{Op: "Floor"}
	isSeven, choice := receipt.Stage{Op: "Equal", Values: []float64{7}}, receipt.Stage{Op: "Where", In: []int{1, 1}, Values: []float64{9}}
	for name, c := range map[string]struct {
		other   *receipt.Card
		isTaken bool
	}{
		"an encoder":       {card(find), true},
		"one of integers":  {card(receipt.Stage{Op: "Trunc"}, find), true},
		"a chain of tests": {card(isSeven, choice, find), true},
		"that of codes":    {card(floor, isSeven, choice, find), false},
		"no lookup":        {card(), false},
		"one of codes":     {card(floor, find, receipt.Stage{Op: "Find", Values: []float64{0, 1, 2}}), false},
	} {
		file, err := os.Open("testdata/category-pandas.parquet")
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		err = Read(file, card(find), Options{Others: []*receipt.Card{c.other}}, func(int, *receipt.Request) error { return nil })
		if c.isTaken && err != nil || !c.isTaken && !strings.Contains(fmt.Sprint(err), `"zone" is categorical`) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAColumnOfFloat16IsRead(t *testing.T) {
	if got, err := readFile(t, "testdata/halves.parquet", one("ratio", "FP32")); got != "\n[-12.5]\n[0.0999755859375]\n[NaN]\n[2048]" || err != nil {
		t.Errorf("got %s, %v", got, err)
	}
	if _, err := readFile(t, "testdata/half-ids.parquet", one("ratio", "FP32")); !strings.Contains(fmt.Sprint(err), "too long for a float") {
		t.Errorf("an ID that may be rounded: %v", err)
	}
}
