package model_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/programs"
	"github.com/sliceproof/sliceproof/receipt"
)

func TestARequestHasOneResultWhateverItsClassAndPadding(t *testing.T) {
	m, random := programs.Lines(1, 1, 5, 8, 33), rand.New(rand.NewPCG(1, 2))
	card := receipt.PortsCard(m.Inputs, m.Outputs)
	results, marked := map[string]bool{}, 0
	for range 300 {
		length := 1 + random.IntN(33)>>random.IntN(4)
		claim, err := card.Quantize(programs.LinesRequest(random, length))
		if err != nil {
			t.Fatal(err)
		}
		want := m.Run([][]byte{claim.Codes})[0]
		results[string(want)], marked = true, marked+int(want[len(want)-1])
		for _, p := range m.Programs() {
			if p.Length < length {
				continue
			}
			codes := bytes.Clone(card.Lengthened(claim.Codes, p.Length))
			for position := length; position < p.Length; position++ {
				for i := receipt.WidthAt(m.Inputs, position) + 1; i < receipt.WidthAt(m.Inputs, position+1); i++ {
					codes[i] = byte(random.Uint32()) | byte(-random.IntN(2)) // half would raise the flag
				}
			}
			if got := p.Run([][]byte{codes})[0]; !bytes.Equal(got, want) {
				t.Fatalf("a request of %d lines gives %v in the class %d, and %v in its own", length, got, p.Length, want)
			}
		}
	}
	if len(results) < 250 || marked == 0 || marked > 50 {
		t.Errorf("%d different results of 300, and %d marked", len(results), marked)
	}
}

// No request has such codes, but a gateway could commit to them.
func TestAnyCodesHaveOneResultInEveryClassThatHoldsThem(t *testing.T) {
	m := programs.Lines(2, 3, 8, 20)
	card, short := receipt.PortsCard(m.Inputs, m.Outputs), m.Shorter[0]
	inputs := programs.Inputs(short, 200, 1)
	for k, codes := range inputs {
		codes[receipt.WidthAt(m.Inputs, k%3)] = 0
	}
	want := short.Run(inputs)
	for _, p := range m.Programs() {
		if err := p.CheckRanges(programs.Inputs(p, 50, 2)); err != nil {
			t.Error(err)
		}
		for k, codes := range inputs {
			if got := p.Run([][]byte{card.Lengthened(codes, p.Length)})[0]; !bytes.Equal(got, want[k]) {
				t.Fatalf("the codes %v give %v in the class %d, and %v in the least", codes, got, p.Length, want[k])
			}
		}
	}
}

func TestTheProgramsOfAModelAreStoredWithEachConstantOnce(t *testing.T) {
	m := programs.Lines(3, 2, 4, 8)
	var file bytes.Buffer
	m.Encode(&file)
	loaded, err := model.Decode(file.Bytes())
	if err != nil || loaded.Digest() != m.Digest() || len(loaded.Shorter) != 2 {
		t.Fatal(loaded, err)
	}
	held := map[any]bool{}
	values := 0
	for _, p := range loaded.Programs() {
		inputs := programs.Inputs(p, 5, 1)
		if got, want := loaded.Run(inputs), m.Run(inputs); !bytes.Equal(bytes.Join(got, nil), bytes.Join(want, nil)) {
			t.Errorf("the class %d gives %v once it is loaded, and not %v", p.Length, got, want)
		}
		for _, tensor := range p.Tensors {
			if tensor.Constant != nil && !held[tensor.Constant] {
				held[tensor.Constant], values = true, values+tensor.Shape.Len()
			}
		}
	}
	if values > 2*6*programs.LineKinds {
		t.Errorf("the programs hold %d constants", values)
	}
	for size := range file.Len() {
		if cut, err := model.Decode(file.Bytes()[:size]); err == nil && cut.Shorter != nil {
			t.Fatalf("the first %d bytes are a model with several programs", size)
		}
	}
}
