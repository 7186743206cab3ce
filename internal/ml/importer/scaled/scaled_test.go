package scaled_test

import (
	"bytes"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/exact/exacttest"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/importer/scaled"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/receipt"
)

const vocabulary = 12

var seeds = flag.Int("seeds", 30, "how many random files to try")

var (
	classes = []int{2, 5, 8}
	sizes   = map[rune]int{'a': 2, 'b': 3, 'c': 4, 'z': 1, 'T': 8, 'K': 8} // of the axes
)

// An author writes a file at random. Its constants are those that make bounds tight: large, alike, and of rank one.
type author struct {
	*rand.Rand
	synth.ScaledGraph
	made []made
}

type made struct{ name, letters string }

func newAuthor(seed uint64) *author {
	a := &author{Rand: rand.New(rand.NewPCG(seed, 0)), ScaledGraph: synth.ScaledGraph{Graph: onnx.Graph{Opset: 18, Lengths: classes}}}
	a.made = []made{{a.Read("ids", vocabulary-1), "T"}, {a.Read("mask", 1), "T"}}
	return a
}

func dimsOf(letters string) (dims []int) {
	for _, letter := range letters {
		dims = append(dims, sizes[letter])
	}
	return dims
}

func (a *author) constant(dims ...int) string {
	size, style := float64(int(1)<<a.IntN(16)-1), a.IntN(4)
	return a.Constant(onnx.Int16, func(i int) float64 {
		return size * []float64{1, float64(1 - i%2*2), 2*a.Float64() - 1, float64(a.IntN(4) / 3)}[style]
	}, dims...)
}

// letters picks some of the given ones, and ends in one for tokens.
func (a *author) letters(from string) string {
	var picked []byte
	for _, i := range a.Perm(len(from)) {
		if a.IntN(3) > 0 && !bytes.Contains(picked, []byte{from[i]}) && from[i] != 'T' && from[i] != 'z' {
			picked = append(picked, from[i])
		}
	}
	return string(picked) + []string{"T", "T", "z"}[a.IntN(3)]
}

func (a *author) recent() made { return a.made[len(a.made)-1-a.IntN(min(len(a.made), 4))] }

func (a *author) sum() made {
	x, y := a.recent(), a.made[a.IntN(len(a.made))]
	if a.IntN(2) == 0 {
		y.letters = a.letters("abcK")
		y.name = a.constant(dimsOf(y.letters)...)
	}
	if a.IntN(3) == 0 {
		x.letters = strings.NewReplacer("T", "K", "K", "T").Replace(x.letters)
	}
	result := a.letters(x.letters + y.letters)
	for _, letter := range x.letters + y.letters { // A summed axis must be in both factors.
		if strings.ContainsRune(x.letters, letter) != strings.ContainsRune(y.letters, letter) && !strings.ContainsRune(result, letter) {
			result = string(letter) + result
		}
	}
	coef := []int{1, -1, 1 << a.IntN(16)}[a.IntN(3)]
	if a.IntN(4) == 0 {
		return made{a.Sum(x.letters+"+->"+result, []int{coef, a.IntN(100)}, x.name), result}
	}
	return made{a.Sum(x.letters+","+y.letters+"->"+result, []int{coef}, x.name, y.name), result}
}

func (a *author) node() made {
	x := a.recent()
	token := x.letters[len(x.letters)-1:]
	switch a.IntN(12) {
	case 0:
		letters := strings.TrimRight(a.letters("abc"), "Tz")
		return made{a.Node("Gather", nil, a.constant(append(dimsOf(letters), vocabulary)...), a.made[a.IntN(2)].name), letters + "T"}
	case 1:
		return made{a.Node("Divide", synth.Attributes{"by": 1 << a.IntN(17)}, x.name), x.letters}
	case 2, 3:
		m := a.Node("Fit", nil, x.name)
		if a.IntN(2) == 0 {
			return []made{{m, x.letters}, {m + "/e", token}}[a.IntN(4)/3]
		}
		return made{a.Node("Normalize", synth.Attributes{"centered": a.IntN(2)}, m, m+"/e"), x.letters}
	case 4:
		raised := a.Sum(x.letters+"+->"+x.letters, []int{1, 1 << a.IntN(28)}, x.name)
		return made{a.Node("Max", nil, raised), strings.TrimSuffix(x.letters, token) + "z"}
	case 5:
		letters := strings.TrimSuffix(strings.ReplaceAll(x.letters, "K", ""), token) + "K" + token
		scores := a.Sum(strings.Replace(x.letters, "T", "K", 1-strings.Count(x.letters, "K"))+"->"+letters, []int{1}, x.name)
		powers := a.Constant(onnx.Int16, func(i int) float64 { return 32767 * math.Exp(-float64(i)/16) }, 180)
		return made{a.Node("Softmax", synth.Attributes{"log": a.IntN(16)}, scores, a.Sum("K->K"+token, []int{1}, a.made[1].name), powers), letters}
	case 6:
		finest, digits := 10+a.IntN(7), 1+a.IntN(4)
		last, _ := model.Grid{Finest: int32(finest), Digits: int32(digits)}.Run(1 << (16 + a.IntN(14)))
		lists := []string{"", "a"}[a.IntN(2)]
		if strings.Contains(x.letters, "a") {
			lists = ""
		}
		values := a.constant(append(dimsOf(lists), 2*int(last)+2)...)
		return made{a.Node("Curve", synth.Attributes{"finest": finest, "digits": digits, "first": int(^last)}, x.name, values), lists + x.letters}
	case 7:
		ones := a.Node("Gather", nil, a.Constant(onnx.Int16, func(i int) float64 { return float64(i / 3) }, 4), x.name)
		return made{a.Node("Mark", nil, a.made[0].name, ones), "T"}
	}
	return a.sum()
}

// file ends in sums of the last few values over their tokens.
func (a *author) file(last int) []byte {
	ended := synth.ScaledGraph{Graph: a.Graph}
	ended.Nodes = slices.Clone(a.Nodes)
	for i, x := range a.made[max(0, len(a.made)-last):] {
		kept := strings.NewReplacer("T", "", "K", "", "z", "").Replace(x.letters) + "z"
		y := x.name
		if strings.ContainsAny(x.letters, "TK") {
			y = ended.Node("Divide", synth.Attributes{"by": 1 << (13 * (i % 2))}, y)
			y = ended.Sum(x.letters+"->"+kept, []int{1}, y)
		}
		ended.Write(fmt.Sprint("y", i), y, onnx.Count(dimsOf(kept)), -3*i, []string{"", "Exp", "Sigmoid", "Softmax"}[i%4])
	}
	return ended.Encode()
}

func (a *author) request(length int) *receipt.Request {
	r, same := &receipt.Request{}, a.IntN(2*vocabulary)
	for _, name := range []string{"ids", "mask"} {
		x := receipt.Tensor{Name: name, Datatype: "INT64", Shape: []int{1, length}}
		for range length {
			v := a.IntN(vocabulary)
			if same < vocabulary {
				v = same
			}
			x.Data = append(x.Data, float64(map[string]int{"ids": v, "mask": v / 9}[name]))
		}
		r.Inputs = append(r.Inputs, x)
	}
	return r
}

// Whatever file is taken, no value leaves its range, all classes give one result whatever the padding is, and so does ONNX Runtime.
func TestRandomFiles(t *testing.T) {
	judge, used := exacttest.New(t), map[string]int{}
	for seed := range uint64(*seeds) {
		a := newAuthor(seed)
		var file []byte
		var m *model.Model
		for range 60 {
			before := a.Graph
			a.made = append(a.made, a.node())
			if taken, err := importer.Import(a.file(5)); err == nil {
				file, m = a.file(5), taken
			} else {
				a.Graph, a.made = before, a.made[:len(a.made)-1]
			}
		}
		for _, op := range m.Ops {
			used[fmt.Sprintf("%T", op.Func)]++
		}
		var requests []*receipt.Request
		for i := range 24 {
			requests = append(requests, a.request(1+i%8))
			checkClasses(t, seed, m, requests[i], a.Rand)
		}
		if seed%5 == 0 {
			judge.AddSource(t, file, m, requests[:10])
		}
	}
	for _, op := range []string{"Exponent", "Shift", "Curve", "Softmax", "Max", "Divide"} {
		if used["*model."+op] < *seeds/5 {
			t.Errorf("the files have too few of %s: %v", op, used)
		}
	}
}

func checkClasses(t *testing.T, seed uint64, m *model.Model, r *receipt.Request, random *rand.Rand) {
	t.Helper()
	card := &receipt.Card{Inputs: m.Inputs, Outputs: m.Outputs}
	claim, err := card.Quantize(r)
	if err != nil {
		t.Fatal(err)
	}
	length, each := r.Inputs[0].Shape[1], receipt.WidthAt(m.Inputs, 1)
	want := m.Run([][]byte{claim.Codes})[0]
	for _, p := range m.Programs() {
		if p.Length < length {
			continue
		}
		codes := slices.Clone(card.Lengthened(claim.Codes, p.Length))
		for at := length * each; at < len(codes); at++ {
			codes[at] = byte(random.Uint32()) * byte(min(at%each, 1)) // A position's first code says whether it is there.
		}
		if err := p.CheckRanges([][]byte{codes}); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if _, got := p.Forward([][]byte{codes}, nil); !bytes.Equal(got[0], want) {
			t.Fatalf("seed %d: a request of %d tokens has another result in the class of %d", seed, length, p.Length)
		}
	}
}

func TestAnEncoder(t *testing.T) {
	file := synth.Encoder{Vocabulary: vocabulary, Width: 48, Hidden: 96, Heads: 3, Layers: 2, Lengths: classes}.Generate()
	m, err := importer.Import(file)
	if err != nil {
		t.Fatal(err)
	}
	a, results := newAuthor(1), map[string]bool{}
	var requests []*receipt.Request
	for i := range 16 {
		r := a.request(1 + i%8)
		r.Inputs = r.Inputs[:1]
		r.Inputs[0].Name, requests = "input_ids", append(requests, r)
		checkClasses(t, 1, m, r, a.Rand)
		claim, _ := (&receipt.Card{Inputs: m.Inputs}).Quantize(r)
		codes := m.Run([][]byte{claim.Codes})[0]
		if results[string(codes)] = true; codes[len(codes)-1] != 0 {
			t.Error("a result is marked")
		}
	}
	if len(results) < 12 {
		t.Errorf("there are only %d different results", len(results))
	}
	exacttest.New(t).AddSource(t, file, m, requests)
}

// Token 11 overflows. It marks the requests that have it, and no other: not even one whose padding is computed as if it did.
func TestAnOverflowMarksOnlyItsOwnRequest(t *testing.T) {
	a := newAuthor(1)
	isPadding := a.Sum("KT,K+->T", []int{-1, 8}, a.Constant(onnx.Int16, func(i int) float64 { return float64(min(max(i/8-i%8+1, 0), 1)) }, 8, 8), a.Constant(onnx.Int16, func(int) float64 { return 1 }, 8))
	index := a.Sum("T+T->T", []int{1, 12}, a.made[0].name, isPadding) // isPadding is 8 there, and less at every real token
	table := a.Constant(onnx.Int32, func(i int) float64 {
		if row := i % 108; row%12 == 11 || row >= 96 {
			return model.MaxWide
		}
		return 1000
	}, 4, 108)
	a.Write("y", a.Sum("cT->cz", []int{1}, a.Node("Fit", nil, a.Node("Gather", nil, table, index))), 4, 0, "")
	m, err := importer.Import(a.Encode())
	if err != nil {
		t.Fatal(err)
	}
	card := &receipt.Card{Inputs: m.Inputs, Outputs: m.Outputs}
	var batch [][]byte
	var want []bool
	for i := range 64 {
		r := a.request(1 + i%8)
		claim, _ := card.Quantize(r)
		batch, want = append(batch, card.Lengthened(claim.Codes, 8)), append(want, slices.Contains(r.Inputs[0].Data, 11))
	}
	for i, codes := range m.Run(batch) {
		if got := codes[len(codes)-1] == 1; got != want[i] {
			t.Errorf("request %d is marked: %v", i, got)
		}
	}
}

// feature reads two columns of a new input through some stages, as the integers from -2 to 5.
func (a *author) feature(stages string) string {
	if len(a.Inputs) == 2 {
		a.Inputs = append(a.Inputs, onnx.Value{Name: "facts", Type: onnx.Float, Dims: []int{1, 3}})
	}
	return a.Node("Compute", synth.Attributes{"columns": []int{2, 0}, "stages": stages, "zero": 2, "max": 7}, "facts")
}

func TestTheCardComputesFunctionsOfFeaturesBeforeItRoundsThem(t *testing.T) {
	a := newAuthor(1)
	over, floor := a.feature(`[{"op": "Constant", "values": [65, 0.1]}, {"op": "Less", "in": [1, 0]}]`), a.feature(`[{"op": "Floor"}]`)
	a.Write("y", a.Sum("a+a+K+->za", []int{100, 1, 0, -202}, over, floor, a.made[0].name), 2, 0, "")
	file := a.Encode()
	m, err := importer.Import(file)
	if err != nil {
		t.Fatal(err)
	}
	card := receipt.PortsCard(m.Inputs, m.Outputs)
	var requests []*receipt.Request
	for facts, want := range map[[3]float64][3]float64{{0.1, 9, 3.9}: {3, 0, 0}, {0.10001, 9, 65}: {5, 100, 1}, {-1.5, 0, 65.00001}: {105, -2, 1}} {
		r := a.request(8)
		r.Inputs = append(r.Inputs, receipt.Tensor{Name: "facts", Datatype: "FP32", Shape: []int{1, 3}, Data: facts[:]})
		claim, err := card.Quantize(r)
		if err != nil {
			t.Fatal(err)
		}
		y := card.Dequantize(m.Run([][]byte{claim.Codes})[0])[0].Data
		if got := [3]float64{y[0], y[1], float64(len(claim.Saturated))}; got != want {
			t.Errorf("%v gives the outputs and the count of marks %v, and not %v", facts, got, want)
		}
		requests = append(requests, r)
	}
	exacttest.New(t).AddSource(t, file, m, requests)
}

// The work is counted, so the callback sees how long the import would take without waiting for it.
func TestARangeIsChargedForEachChannel(t *testing.T) {
	const width, nodes = 1 << 12, 10
	a := newAuthor(1)
	ones := a.Constant(onnx.Int16, func(int) float64 { return 1 }, width)
	x := a.Node("Gather", nil, a.Constant(onnx.Int16, func(int) float64 { return 1 }, width, 2), a.made[1].name)
	for range nodes {
		x = a.Sum("aT,a->aT", []int{1}, x, ones)
	}
	a.Write("y", a.Sum("aT->z", []int{1}, x), 1, 0, "")
	graph, err := onnx.Read(a.Encode())
	if err != nil {
		t.Fatal(err)
	}
	charged := 0
	if _, err := scaled.Import(graph, &model.Shelf{}, func(_, work int) error { charged += work; return nil }); err != nil {
		t.Fatal(err)
	}
	// A channel takes as long as some tens of a table's cells, which are the unit of work.
	if least := 32 * width * nodes * len(classes); charged < least {
		t.Errorf("the import was charged %d, and not at least %d", charged, least)
	}
}

func TestWhatCouldOverflowOrDependOnTheClassIsRefused(t *testing.T) {
	all := func(a *author, v float64, dims ...int) string {
		return a.Constant(onnx.Int16, func(int) float64 { return v }, dims...)
	}
	tokens := func(a *author) string { return a.Node("Gather", nil, all(a, 30000, 4, vocabulary), a.made[0].name) }
	fitted := func(a *author) string { return a.Node("Fit", nil, tokens(a)) }
	for want, build := range map[string]func(a *author) string{
		"overflows 32 bits": func(a *author) string { return a.Sum("ac,cT->aT", []int{2}, all(a, 32767, 2, 4), fitted(a)) },
		"which overflows": func(a *author) string { // a bound that has saturated
			wide := a.Sum("cT->cT", []int{30000}, tokens(a))
			return a.Sum("cT,cT->T", []int{math.MaxInt32}, wide, wide)
		},
		"can't be scaled": func(a *author) string {
			return a.Node("Fit", nil, a.Sum("ac,cT->aT", []int{1}, all(a, 20000, 2, 4), fitted(a)))
		},
		"too far apart": func(a *author) string {
			x := fitted(a)
			return a.Node("Softmax", synth.Attributes{"log": 0}, a.Sum("cT,cK->KT", []int{1}, x, x), a.Sum("K->KT", []int{1}, a.made[1].name), all(a, 0, 2))
		},
		"has not passed a Fit": func(a *author) string {
			return a.Node("Normalize", synth.Attributes{"centered": 0}, tokens(a), a.made[1].name)
		},
		"only the last axis":   func(a *author) string { return a.Node("Fit", nil, a.Sum("K->KT", []int{1}, a.made[0].name)) },
		"is a capital":         func(a *author) string { return a.Sum("t->z", []int{1}, a.made[0].name) },
		"can be negative":      func(a *author) string { return a.Node("Max", nil, fitted(a)) },
		"don't vary in number": tokens,
		"from 1 to 8 axes": func(a *author) string {
			return a.Node("Curve", synth.Attributes{"finest": 0, "digits": 1, "first": 0}, a.made[1].name, all(a, 1))
		},
		"tokens of shape [70000]": func(a *author) string { // a token that is too wide to be fitted
			return a.Node("Fit", nil, a.Node("Gather", nil, all(a, 1, 70_000, vocabulary), a.made[0].name))
		},
		"must be elementwise":    func(a *author) string { return a.feature(`[{"op": "Sum"}]`) },
		"one for each column":    func(a *author) string { return a.feature(`[{"op": "Constant", "values": [1]}]`) },
		"computes on a constant": func(a *author) string { return a.Node("Fit", nil, all(a, 1, 4, 8)) },
	} {
		a := newAuthor(1)
		a.Write("y", build(a), 4, 0, "")
		if _, err := importer.Import(a.Encode()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, and want %q", err, want)
		}
	}
}

// No damage makes the importer panic.
func TestDamagedFiles(t *testing.T) {
	for seed := range uint64(*seeds) * 20 {
		a := newAuthor(seed)
		for range 8 {
			a.made = append(a.made, a.node())
		}
		n := a.Nodes[a.IntN(len(a.Nodes))]
		n.In[a.IntN(len(n.In))] = []string{a.made[a.IntN(len(a.made))].name, a.constant(1 + a.IntN(8)), "ids"}[a.IntN(3)]
		for name, v := range a.Nodes[a.IntN(len(a.Nodes))].Attributes {
			if _, ok := v.(int); ok && a.IntN(2) == 0 {
				n.Attributes = synth.Attributes{name: []int{0, -1, 17, math.MaxInt32, math.MinInt32}[a.IntN(5)]}
			}
		}
		importer.Import(a.file(3)) // whether it is taken doesn't matter
	}
}
