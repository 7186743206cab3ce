package receipt

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestReadings(t *testing.T) {
	p := Port{Name: "x", Datatype: "INT64", Shape: []int{1, 3}, Readings: []Reading{
		{Columns: []int{2}, Rows: 20000},
		{Columns: []int{0}, Stages: []Stage{{Op: "Add", Values: []float64{7}}}, Rows: 128},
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
	ops := []string{"Softmax", "LogSoftmax", "ArgMax", "Sum", "Label", "Find", "Pick", "Concat", "Constant", "Tanh"}
	ops = append(ops, slices.Sorted(maps.Keys(elementwise))...)
	numbers := []float64{0, 1, 2, 3, -1, 0.5, 3e38, -3e38, 1e300}
	stages := func() []Stage {
		list := make([]Stage, r.IntN(4))
		for i := range list {
			list[i] = Stage{Op: ops[r.IntN(len(ops))], Group: r.IntN(2) * (r.IntN(4) - 1), Double: r.IntN(2) == 0}
			for range r.IntN(2) * r.IntN(4) {
				list[i].Values = append(list[i].Values, numbers[r.IntN(len(numbers))])
			}
			for range r.IntN(2) * r.IntN(4) {
				list[i].In = append(list[i].In, r.IntN(i+2)-r.IntN(2))
			}
		}
		return list
	}
	passed := 0
	for range 400_000 {
		p := Port{Datatype: "FP32", Shape: []int{1, 1 + r.IntN(3)}}
		output := r.IntN(2) == 0
		if output {
			p.Codes, p.Stages = r.IntN(5)-1, stages()
		} else {
			reading := []Reading{{Scale: 0.5}, {Scale: -1}, {Rows: 200}, {Rows: -1}, {Key: 4}, {Key: 8}, {Max: 300}}[r.IntN(7)]
			reading.Columns, reading.Stages = []int{r.IntN(4) - 1}[:r.IntN(2)], stages()
			p.Readings = []Reading{reading}
		}
		ports := []Port{p}
		if checkPorts(ports, output) != nil {
			continue
		}
		passed++
		if output {
			y := (&Card{Outputs: ports}).Dequantize([]byte{0, 200, 2})[0]
			_, err := y.MarshalJSON()
			if err != nil || len(y.Data) != p.Width() || slices.ContainsFunc(y.Data, func(v float64) bool { return math.Abs(v) > math.MaxFloat32 }) {
				t.Fatalf("%+v gave %v", p, y.Data)
			}
			ports[0].Datatype = "INT64" // only a float may be NaN
			if y := (&Card{Outputs: ports}).Dequantize([]byte{0, 200, 2})[0]; slices.ContainsFunc(y.Data, func(v float64) bool { return !(math.Abs(v) <= math.MaxFloat32) }) {
				t.Fatalf("%+v gave %v", ports[0], y.Data)
			}
			continue
		}
		x := Tensor{Shape: p.Shape, Datatype: "FP32", Data: []float64{-3, math.NaN(), 3e38}[:p.Width()]}
		claim, err := (&Card{Inputs: ports}).Quantize(&Request{Inputs: []Tensor{x}})
		if err == nil && len(claim.Codes) != Width(ports) {
			t.Fatalf("%+v gave %v", p, claim.Codes)
		}
	}
	if passed < 10_000 {
		t.Errorf("only %d ports passed", passed)
	}
}

func TestKeysKeepTheOrder(t *testing.T) {
	ascending := []float64{math.NaN(), math.Inf(-1), -3e38, -1, -1e-45, 0, 1e-45, 0.5, 1, 3e38, math.Inf(1)}
	for _, bytes := range []int{4, 8} {
		for i := 1; i < len(ascending); i++ {
			if OrderKey(ascending[i-1], bytes) >= OrderKey(ascending[i], bytes) {
				t.Errorf("in %d bytes, the key of %v is not below that of %v", bytes, ascending[i-1], ascending[i])
			}
		}
		if OrderKey(math.Copysign(0, -1), bytes) != OrderKey(0, bytes) {
			t.Errorf("in %d bytes, the two zeros differ", bytes)
		}
	}
}

func TestReadingsTakeFromJoinedInputs(t *testing.T) {
	one := []int{1, 1}
	card := &Card{Inputs: []Port{
		{Name: "make", Datatype: "BYTES", Shape: one, Vocabulary: []string{"Audi", "Fiat"}, Joined: true},
		{Name: "claimed", Datatype: "FP32", Shape: one, Joined: true},
		{Name: "price", Datatype: "INT64", Shape: one, Readings: []Reading{
			{Columns: []int{0}, Max: 1},
			{Columns: []int{1, 2}, Key: 4, Stages: []Stage{
				{Op: "Pick", Values: []float64{0}}, {Op: "Pick", In: []int{0}, Values: []float64{1}}, {Op: "Div", In: []int{1, 2}},
			}},
			{Columns: []int{2}, Scale: 2, Zero: 100, Max: 4095},
		}},
	}}
	if err := checkPorts(card.Inputs, false); err != nil || Width(card.Inputs) != 7 {
		t.Fatal(err, Width(card.Inputs))
	}
	quantize := func(make string, claimed, price float64) (Claim, error) {
		return card.Quantize(&Request{Inputs: []Tensor{
			{"price", one, "INT64", []float64{price}, nil},
			{"make", one, "BYTES", nil, []string{make}},
			{"claimed", one, "FP32", []float64{claimed}, nil},
		}})
	}
	claim, err := quantize("Fiat", 500, 1000)
	if err != nil || !slices.Equal(claim.Codes, []byte{1, 0, 0, 0, 0xbf, 600 % 256, 600 / 256}) {
		t.Error(claim.Codes, err)
	}
	claim, err = quantize("Audi", math.NaN(), 1e6)
	if err != nil || !slices.Equal(claim.Codes, []byte{0, 0, 0, 0, 0, 255, 15}) || claim.Saturated.String() != `"price"[0]` {
		t.Error(claim.Codes, claim.Saturated, err)
	}
	_, err = quantize("Lada", 1, 1)
	if err == nil || !strings.Contains(err.Error(), `input "make": data[0]: "Lada" is not among`) {
		t.Error(err)
	}
}

func TestOutputsShareWideCodes(t *testing.T) {
	scores := []Stage{{Op: "Mul", Values: []float64{1, 256}}, {Op: "Sum", Group: 2}}
	card := &Card{Outputs: []Port{
		{Name: "scores", Datatype: "FP32", Shape: []int{1, 2}, Codes: 4, Stages: scores},
		{Name: "label", Datatype: "BYTES", Shape: []int{1}, Joined: true, Vocabulary: []string{"pay", "check"},
			Stages: append(scores, Stage{Op: "ArgMax"})},
	}}
	if err := checkPorts(card.Outputs, true); err != nil || Width(card.Outputs) != 4 {
		t.Fatal(err, Width(card.Outputs))
	}
	got := card.Dequantize([]byte{255, 1, 0, 2})
	if !slices.Equal(got[0].Data, []float64{511, 512}) || !slices.Equal(got[1].Text, []string{"check"}) {
		t.Error(got)
	}
}

func TestAFloatResultThatIsNotANumberIsNull(t *testing.T) {
	for datatype, want := range map[string]string{"FP32": "[null,1]", "FP64": "[null,1]", "INT64": "[0,1]"} {
		card := &Card{Outputs: []Port{{Datatype: datatype, Shape: []int{2}, Codes: 2, Stages: []Stage{{Op: "Div", In: []int{0, 0}}}}}}
		got, err := card.Dequantize([]byte{0, 7})[0].MarshalJSON()
		if err != nil || !strings.Contains(string(got), want) {
			t.Errorf("got %s (%v), want %s", got, err, want)
		}
	}
}
