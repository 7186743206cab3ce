package reference

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/receipt"
)

func oneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

// randomNumber is often one at which floats behave specially.
func randomNumber(r *rand.Rand) float64 {
	if r.IntN(2) == 0 {
		return oneOf(r, 1, 1, 30, 1e6) * r.NormFloat64()
	}
	return oneOf(r, 0, math.Copysign(0, -1), 1, 2, 3, -1, 0.5, -0.5, 2.5, 1e-45, 3e38, -3e38, 1e300)
}

// randomRequest has the ports' shapes, and values that a model may or may not accept.
func randomRequest(r *rand.Rand, ports []receipt.Port) *receipt.Request {
	request := &receipt.Request{Salt: []byte("pepper")[:r.IntN(7)]}
	for _, p := range ports {
		t := receipt.Tensor{Name: p.Name, Shape: p.Shape, Datatype: p.Datatype}
		for range p.Width() {
			switch p.Datatype {
			case "BYTES":
				t.Text = append(t.Text, oneOf(r, append([]string{"unknown"}, p.Vocabulary...)...))
			case "FP32", "FP64":
				t.Data = append(t.Data, oneOf(r, math.NaN(), randomNumber(r), r.NormFloat64(), float64(r.IntN(5)), 0.1, -7))
			default:
				t.Data = append(t.Data, oneOf[float64](r, 0, 0, 1, 1, 2, -1, 200, 100000007))
			}
		}
		request.Inputs = append(request.Inputs, t)
	}
	return request
}

var ops = strings.Fields(`Copy Abs Round Trunc Floor Sqrt Exp Log Add Sub Mul Div Max Min Less Equal Where
	Constant Concat Pick Label Find Softmax LogSoftmax ArgMax Sum`)

// randomStages returns stages that make four values of four.
func randomStages(r *rand.Rand) []receipt.Stage {
	var stages []receipt.Stage
	widen := []receipt.Stage{{Op: "Concat", Values: []float64{1, 2, 3}, Double: true},
		{Op: "Pick", Values: []float64{0, 1, 2, 3}, Double: true}}
	for range r.IntN(5) {
		s := receipt.Stage{Op: oneOf(r, ops...), Double: r.IntN(2) == 0}
		for fits := false; !fits; {
			s.Group, s.In, s.Values = r.IntN(3), nil, nil
			for range r.IntN(4) {
				s.In = append(s.In, r.IntN(len(stages)+1))
			}
			for range oneOf(r, 0, 0, 1, 2, 4) {
				s.Values = append(s.Values, randomNumber(r))
			}
			p := receipt.Port{Datatype: "FP64", Shape: []int{4}, Codes: 4, Stages: append(append(stages, s), widen...)}
			fits = receipt.CheckPorts([]receipt.Port{{Datatype: "UINT8"}}, []receipt.Port{p}) == nil
		}
		stages = append(stages, s)
	}
	return append(stages, widen...)
}

// randomCard draws from every kind of reading, stage and output, since the exported models lack some.
func randomCard(r *rand.Rand) *receipt.Card {
	shape := []int{1, 4}
	reading := oneOf(r, []receipt.Reading{{Key: 4}, {Key: 8}, {Key: 8}, {Rows: 100}, {Rows: 20000}, {Zero: 7, Max: 300},
		{Scale: 0.1, Zero: 100}, {Scale: 0.001, Zero: 30000, Max: 65535}}...)
	reading.Columns, reading.Stages = oneOf(r, nil, []int{3, 0, 0, 1}), randomStages(r)
	tables := make([][256]float32, oneOf(r, 0, 0, 0, 0, 0, 0, 1, 4))
	for i := range 256 * len(tables) {
		tables[i/256][i%256] = float32(r.NormFloat64())
	}
	small := func() string { return oneOf(r, "UINT8", "INT8", "BOOL", "FP32") }
	wide := func() string { return oneOf(r, "FP32", "FP64", "FP64", "INT32", "INT64") }
	return &receipt.Card{
		Inputs: []receipt.Port{
			{Name: "b", Datatype: wide(), Shape: shape, Readings: []receipt.Reading{reading}},
			{Name: "a", Datatype: small(), Shape: []int{1}, Scale: 0.3, Zero: 9},
		},
		Outputs: []receipt.Port{
			{Name: "w", Datatype: small(), Shape: shape, Scale: 0.3, Zero: 9, Values: tables},
			{Name: "x", Datatype: wide(), Shape: shape, Codes: 4, Stages: randomStages(r)},
			{Name: "y", Datatype: "BYTES", Shape: shape, Joined: true, Stages: randomStages(r), Vocabulary: []string{"pay", "é"}, Flag: len(tables) > 0},
		},
	}
}

// Readings and stages are not proved, so they can be compared on far more cards than there is time to prove for.
func TestPortsGiveTheSameCodesAndValues(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(1, 2))
	var cards []*receipt.Card
	for _, file := range must(filepath.Glob(trees + "*.onnx")) {
		m, err := importer.Import(must(os.ReadFile(file)))
		if _, refused := errors.AsType[*importer.UnsupportedError](err); refused {
			continue // a few of the files are there to be refused
		}
		if err != nil && (!errors.Is(err, importer.ErrUnfit) || filepath.Base(file) != "pipeline_components.onnx") { // An earlier release may have published that.
			t.Fatal(file, err)
		}
		for range 20 {
			cards = append(cards, &receipt.Card{Inputs: m.Inputs, Outputs: m.Outputs})
		}
	}
	for range 10000 {
		cards = append(cards, randomCard(r))
	}

	var requests [][]byte
	for _, card := range cards {
		requests = append(requests, must(json.Marshal(randomRequest(r, card.Inputs))))
	}
	if accepted := agreeOnPorts(t, r, cards, requests); accepted < len(cards)/4 {
		t.Errorf("only %d of %d requests have codes", accepted, len(cards))
	}
}

// oddities are pieces of JSON, and of what some parsers take for it.
var oddities = strings.Fields(`null true false 0 -0 -0.0 1 1.0 1e0 1E+0 10e-1 01 +1 .5 1. 1e400 -1e-400 0x1 1_0 NaN Infinity ١
	9007199254740991 9007199254740992 9007199254740991.4 16777217 1.00000005960464477539062500001 3.4028235677973366e38
	"" "1" "é" "\u00e9" "e\u0301" "\ud83d\ude00" "\ud83d" "\ude00\ud83d" "\u0000" "\/0" ["\/0"] "AB" "claim" "FP64" "BYTES" "BOOL"
	[] {} [1] [[1]] [null] , : [ ] { } \ " /**/ "salt" "ſalt" "s\u0061lt" "Data" "d\u0061ta" "İd" "inputs" "parameters" "parameters.salt"
	"id":null, "id":"claim", "model":null, "data":[1], "x":{"data":[1]}, "x":[{"salt":1}], "parameters":null, "parameters":{},
	"inputs.data":[1], "commitments":[], "shape":null, "name":null, "":0, ` + "\ufeff \x00 \xff \xed\xa0\x80 \xc0\xa2")

func TestOddRequestsHaveOneReading(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(3, 4))
	token := regexp.MustCompile(`"(\\.|[^"])*"|[-+.\w]+|.`)
	cards, requests := make([]*receipt.Card, 20000), [][]byte(nil)
	for i := range cards {
		port := receipt.Port{Name: "é", Shape: []int{2}, Readings: []receipt.Reading{{Key: 8}}}
		port.Datatype = oneOf(r, "FP32", "FP64", "INT64", "INT32", "UINT8", "BOOL", "BYTES")
		data := "0,1"
		if port.Datatype == "BYTES" {
			port.Vocabulary, data = []string{"", "é"}, `"1","é"`
		}
		cards[i] = &receipt.Card{Inputs: []receipt.Port{port}, Outputs: []receipt.Port{{Datatype: "UINT8", Shape: []int{1}}}}
		tokens := token.FindAllString(`{"inputs":[{"name":"é","shape":[2],"datatype":"`+port.Datatype+`","data":[`+data+
			`]}],"x":0,"parameters":{"salt":"ab"}}`, -1)
		for range oneOf(r, 1, 1, 1, 2) {
			at, odd := r.IntN(len(tokens)), oneOf(r, oddities...)
			tokens[at] = oneOf(r, odd, odd, tokens[at]+odd, tokens[at]+oneOf(r, " ", "\t\r\n", "\f", "\u00a0"))
		}
		requests = append(requests, []byte(strings.Join(tokens, "")))
	}
	if accepted := agreeOnPorts(t, r, cards, requests); accepted < len(cards)/20 {
		t.Errorf("only %d of %d requests have codes", accepted, len(cards))
	}
}

// agreeOnPorts gives both verifiers each card, with its request and some output's codes. It returns how many requests they take.
func agreeOnPorts(t *testing.T, r *rand.Rand, cards []*receipt.Card, requests [][]byte) (accepted int) {
	type question struct {
		Card            string
		Request, Output []byte
	}
	type answer struct {
		Codes, Raw string // empty if the request is refused
		Saturated  bool
		Outputs    []receipt.Tensor
		Flag       receipt.Saturations
	}
	var questions []question
	var want, got []answer
	for n, card := range cards {
		if err := receipt.CheckPorts(card.Inputs, card.Outputs); err != nil {
			t.Fatal(err)
		}
		output := make([]byte, receipt.Width(card.Outputs))
		for i := range output {
			output[i] = byte(r.IntN(oneOf(r, 3, 256)))
		}
		a := answer{Outputs: card.Dequantize(output), Flag: card.Saturated(output)}
		if request, err := receipt.ParseScoredRequest(requests[n]); err == nil && cmp.Or(request.ID, "claim") == "claim" {
			if claim, err := card.Quantize(request); err == nil {
				a.Codes, a.Raw, a.Saturated = hex.EncodeToString(claim.Codes), claim.Raw.String(), len(claim.Saturated) > 0
				accepted++
			}
		}
		questions = append(questions, question{string(must(json.Marshal(card))), requests[n], output})
		want = append(want, a)
	}

	cmd := python(t, "testdata/ports_driver.py")
	cmd.Stdin, cmd.Stderr = bytes.NewReader(must(json.Marshal(questions))), t.Output()
	printed, err := cmd.Output()
	if err != nil || json.Unmarshal(printed, &got) != nil || len(got) != len(want) {
		t.Fatalf("%d answers to %d questions: %v", len(got), len(want), err)
	}
	for i, q := range questions {
		if fmt.Sprintf("%#v", got[i]) != fmt.Sprintf("%#v", want[i]) { // so that a NaN equals itself
			t.Fatalf("for %s\nGo gives     %+v\nPython gives %+v", q, want[i], got[i])
		}
	}
	return accepted
}
