package receipt

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestReadings(t *testing.T) {
	p := Port{Name: "x", Datatype: "INT64", Shape: []int{1, 3}, Readings: []Reading{
		{Columns: []int{2}, Rows: 20000},
		{Columns: []int{0}, Stages: []Stage{{"Add", []float32{7}}}, Rows: 128},
		{Columns: []int{1}, Stages: []Stage{{Op: "Sqrt"}}, Scale: 0.5, Zero: 3},
	}}
	card := &Card{Inputs: []Port{p}}
	if err := checkPorts(card.Inputs, false); err != nil || Width(card.Inputs) != 5 {
		t.Fatal(err, Width(card.Inputs))
	}
	for _, c := range []struct {
		data  []float64
		codes []byte
		err   string
	}{
		{data: []float64{0, 16, 16384 + 2*128 + 3}, codes: []byte{3, 2, 1, 7, 11}},
		{data: []float64{120, 1 << 52, 19999}, codes: []byte{31, 28, 1, 127, 255}},
		{data: []float64{-8, 0, -1}, codes: []byte{31, 28, 1, 127, 3}},
		{data: []float64{-135, 0, -20000}, codes: []byte{0, 0, 0, 0, 3}},
		{data: []float64{0, 0, 20000}, err: `input "x": data[2]: the index 20000 is out of range for a table of 20000 rows`},
		{data: []float64{0, 0, -20001}, err: "data[2]: the index -20001 is out of range"},
		{data: []float64{0, 0, 1 << 32}, err: "data[2]: the index 4294967296 is out of range"},
		{data: []float64{121, 0, 0}, err: "data[0]: 121 gives the index 128, which is out of range"},
		{data: []float64{0, 0, 0.5}, err: "data[2]: 0.5 does not fit INT64"},
		{data: []float64{0, 0, math.NaN()}, err: "data[2]: NaN does not fit INT64"},
		{data: []float64{0, 1 << 53, 0}, err: "data[1]: 9.007199254740992e+15 is out of range"},
		{data: []float64{0, -1, 0}, err: "data[1]: the model's preprocessing turns -1 into NaN"},
	} {
		claim, err := card.Quantize(&Request{Inputs: []Tensor{{"x", p.Shape, "INT64", c.data, nil}}})
		if !slices.Equal(claim.Codes, c.codes) || err != nil && !strings.Contains(err.Error(), c.err) {
			t.Errorf("%v gave %v and %v", c.data, claim.Codes, err)
		}
	}
}

func TestStagesComputeAsPackageMathDoes(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 10000 {
		x := -200 * math.Pow(r.Float64(), 4)
		if got := exp(x); math.Abs(got/math.Exp(x)-1) > 1e-12 {
			t.Fatalf("exp(%v) = %v", x, got)
		}
		y := math.Exp(x * r.NormFloat64() / 4)
		if got := log(y); math.Abs(got-math.Log(y)) > 1e-14*math.Abs(got) {
			t.Fatalf("log(%v) = %v", y, got)
		}
	}
}

// A card is anyone's to write. Whichever ports pass its checks must take any request
// and any codes without a panic, and give what JSON can hold.
func TestAnyStagesThatPassAreSafe(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	ops := []string{"Add", "Sub", "Mul", "Div", "Max", "Min", "Round", "Trunc", "Sqrt", "Log", "Softmax", "LogSoftmax", "ArgMax", "Label", "Pick", "Tanh"}
	numbers := []float32{0, 1, 2, 3, -1, 0.5, 3e38, -3e38}
	stages := func() []Stage {
		list := make([]Stage, r.IntN(4))
		for i := range list {
			list[i].Op = ops[r.IntN(len(ops))]
			for range r.IntN(2) * r.IntN(4) {
				list[i].Values = append(list[i].Values, numbers[r.IntN(len(numbers))])
			}
		}
		return list
	}
	passed := 0
	for range 200_000 {
		p := Port{Datatype: "FP32", Shape: []int{1, 1 + r.IntN(3)}}
		output := r.IntN(2) == 0
		if output {
			p.Codes, p.Stages = r.IntN(5)-1, stages()
		} else {
			p.Readings = []Reading{{Columns: []int{r.IntN(4) - 1}[:r.IntN(2)], Stages: stages(), Scale: numbers[r.IntN(len(numbers))], Rows: r.IntN(3)*200 - 200}}
		}
		if checkPorts([]Port{p}, output) != nil {
			continue
		}
		if passed++; output {
			if data := p.values([]byte{0, 200, 2}[:p.codes()]); slices.ContainsFunc(data, func(v float64) bool { return !(math.Abs(v) <= math.MaxFloat32) }) {
				t.Fatalf("%+v gave %v", p, data)
			}
		} else if codes, err := p.appendCodes(nil, []float64{-3, 0, 3e38}[:p.Width()], new(Saturations)); err == nil && len(codes) != p.codes() {
			t.Fatalf("%+v gave %v", p, codes)
		}
	}
	if passed < 10_000 {
		t.Errorf("only %d ports passed", passed)
	}
}
