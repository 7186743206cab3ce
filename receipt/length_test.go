package receipt

import (
	"bytes"
	"runtime"
	"slices"
	"strings"
	"testing"
)

func varyingPorts() (inputs, outputs []Port) {
	lengths := []int{2, 4, 30}
	return []Port{
		{Name: "tokens", Datatype: "INT64", Shape: []int{1, Varying}, Lengths: lengths, Readings: []Reading{{Rows: 200}}},
		{Name: "age", Datatype: "UINT8", Shape: []int{1, 1}},
		{Name: "amounts", Datatype: "FP32", Shape: []int{1, Varying, 2}, Lengths: lengths, Scale: 1, Columns: []string{"billed", "paid"}},
	}, []Port{{Name: "y", Datatype: "UINT8", Shape: []int{1}}}
}

func ofLength(n int) *Request {
	return &Request{Inputs: []Tensor{
		{Name: "tokens", Datatype: "INT64", Shape: []int{1, n}, Data: make([]float64, n)},
		{Name: "age", Datatype: "UINT8", Shape: []int{1, 1}, Data: []float64{77}},
		{Name: "amounts", Datatype: "FP32", Shape: []int{1, n, 2}, Data: make([]float64, 2*n)},
	}}
}

func TestAVaryingRequestsCodesGoPositionByPosition(t *testing.T) {
	r := ofLength(3)
	r.Inputs[0].Data, r.Inputs[2].Data = []float64{5, 130, 7}, []float64{10, 11, 12, 13, 14, 300}
	claim := must(PortsCard(varyingPorts()).Quantize(r))
	if want := []byte{77, 1, 5, 0, 10, 11, 1, 2, 1, 12, 13, 1, 7, 0, 14, 255, 0, 0, 0, 0, 0}; !bytes.Equal(claim.Codes, want) {
		t.Errorf("the codes are %v, not %v", claim.Codes, want)
	}
	if want := (Saturations{{Input: "amounts", Index: 5, Column: "paid"}}); !slices.Equal(claim.Saturated, want) {
		t.Errorf("%v have saturated, not %v", claim.Saturated, want)
	}
}

func TestTheInputCommitmentBindsTheLengthAndNotTheClass(t *testing.T) {
	card := PortsCard(varyingPorts())
	seen := map[Digest]bool{card.Padding(0).Commitment(): true}
	for n := 1; n <= 30; n++ {
		var claims []Claim
		for least, class := range map[int]int{0: 2, 3: 4, 30: 30, MaxLength: 30} {
			r := ofLength(n)
			r.LeastLength = least
			claim := must(card.Quantize(r))
			if got := card.LengthOf(len(claim.Codes)); got < max(n, class) || n <= class && got != class {
				t.Errorf("a request of %d that asks for %d has the class %d", n, least, got)
			}
			claim.Raw = Digest{} // which has the shapes too
			claims = append(claims, claim)
		}
		commitments := append(Commitments(claims), claims[0].Commitment(), claims[1].Commitment(), claims[2].Commitment())
		if len(slices.Compact(commitments)) != 1 || seen[commitments[0]] {
			t.Fatalf("the length %d has the commitments %v", n, commitments)
		}
		seen[commitments[0]] = true
	}
}

func TestBadVaryingRequests(t *testing.T) {
	for want, change := range map[string]func(*Request){
		`"tokens": its length is 0, and the model takes 1 to 30`:                            func(r *Request) { *r = *ofLength(0) },
		`"tokens": its length is 31, and the model takes 1 to 30`:                           func(r *Request) { *r = *ofLength(31) },
		`"tokens": its length is -1`:                                                        func(r *Request) { r.Inputs[0].Shape[1] = Varying },
		`shape is [3], and the model takes [1 -1], where -1 is a length from 1 to 30`:       func(r *Request) { r.Inputs[0].Shape = []int{3} },
		`"amounts": shape is [1 2 2], and in a request of length 3 the model takes [1 3 2]`: func(r *Request) { r.Inputs[2] = ofLength(2).Inputs[2] },
		`"tokens": data has 2 values, and shape [1 3] needs 3`:                              func(r *Request) { r.Inputs[0].Data = []float64{1, 2} },
		`"tokens": data[2]: the index 200 is out of range for a table of 200 rows`:          func(r *Request) { r.Inputs[0].Data[2] = 200 },
		`"tokens": shape is [2 3], and in a request of length 3 the model takes [1 3]`:      func(r *Request) { r.Inputs[0].Shape[0] = 2 },
	} {
		r := ofLength(3)
		change(r)
		if _, err := PortsCard(varyingPorts()).Quantize(r); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v; want %q", err, want)
		}
	}
}

func TestBadVaryingPorts(t *testing.T) {
	if err := CheckPorts(varyingPorts()); err != nil {
		t.Fatal(err)
	}
	for name, change := range map[string]func(in, out []Port){
		"no lengths":       func(in, _ []Port) { in[0].Lengths = nil },
		"no axis":          func(in, _ []Port) { in[0].Shape = []int{1, 1} },
		"two axes":         func(in, _ []Port) { in[0].Shape = []int{Varying, Varying} },
		"an axis before":   func(in, _ []Port) { in[0].Shape = []int{2, Varying} },
		"other lengths":    func(in, _ []Port) { in[0].Lengths = []int{2, 30} },
		"lengths in a row": func(in, _ []Port) { in[0].Lengths[0] = 4 },
		"too long":         func(in, _ []Port) { in[0].Lengths[2] = MaxLength + 1 },
		"too wide":         func(in, _ []Port) { in[0].Shape = []int{Varying, MaxWidth / 20} },
		"too many codes": func(in, _ []Port) {
			in[0].Shape, in[0].Readings = []int{Varying, MaxWidth / 40}, slices.Repeat(in[0].Readings, 3)
		},
		"joined":    func(in, _ []Port) { in[0].Joined, in[0].Readings, in[1].Readings = true, nil, []Reading{{}} },
		"an output": func(in, out []Port) { out[0].Shape, out[0].Lengths = []int{Varying}, in[0].Lengths },
	} {
		in, out := varyingPorts()
		if change(in, out); CheckPorts(in, out) == nil {
			t.Errorf("%s: the ports are taken", name)
		}
	}
}

func TestBadVaryingCards(t *testing.T) {
	check := func(change func(*Card)) error {
		card := newExample().Card
		card.Inputs = []Port{{Name: "tokens", Datatype: "FP32", Shape: []int{Varying}, Scale: 1, Lengths: []int{4, 8}}}
		card.Classes = card.Classes[:1]
		card.Classes[0].Length, card.Classes[0].Slices = 8, 1
		change(card)
		return card.check()
	}
	if err := check(func(*Card) {}); err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		change func(*Card)
		want   string
	}{
		"format 1":                      {func(c *Card) { c.Format, c.Protocol = 1, 0 }, `format 1 have no "lengths"`},
		"a class with no length":        {func(c *Card) { c.Classes[0].Length = 0 }, "bad class of length"},
		"a length that no input lists":  {func(c *Card) { c.Classes[0].Length = 6 }, "bad class of length"},
		"a length, and no input varies": {func(c *Card) { c.Inputs[0].Shape, c.Inputs[0].Lengths = []int{8}, nil }, "bad class of length"},
		"no slices":                     {func(c *Card) { c.Classes[0].Slices = 0 }, "bad class of length"},
		"the cut of another length":     {func(c *Card) { c.Classes[0].Slices = cutsPerLength + 1 }, "bad class of length"},
	} {
		if err := check(c.change); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: %v; want %q", name, err, c.want)
		}
	}
}

func TestAShortClaimDoesNotPayForTheLongest(t *testing.T) {
	claim := Claim{Codes: make([]byte, 48), Longest: 1 << 22}
	first := claim.Commitment()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	again := claim.Commitment()
	runtime.ReadMemStats(&after)
	if taken := after.TotalAlloc - before.TotalAlloc; again != first || taken > 1<<20 {
		t.Errorf("its commitment took %d bytes the second time, and was %v after %v", taken, again, first)
	}
}
