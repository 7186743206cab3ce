package model_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/programs"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

const header = "sliceproof model 2\n"

func encode(m *model.Model) []byte {
	var file bytes.Buffer
	m.Encode(&file)
	return file.Bytes()
}

// everyKind has models with every kind of op between them, and constants of every width.
func everyKind() []*model.Model {
	wide := programs.NewMaker(0)
	in := wide.Input(2)
	terms := []tensor.Term{tensor.Times(1, wide.Whole(in))}
	for _, limit := range []int32{0, 1 << 12, 1 << 20, math.MaxInt32} {
		terms = append(terms, tensor.Times(0, wide.Whole(wide.Constant(tensor.Ints(tensor.Shape{2}, []int32{-limit - 1, limit})))))
	}
	all := []*model.Model{programs.Forest(1, 3), programs.Perceptron(1, 4, 3), wide.Finish([]model.TensorID{in}, wide.Sum(tensor.Shape{2}, terms...))}
	all[0].Salt = []byte{0, 128, 255}
	for seed := range uint64(40) {
		all = append(all, programs.Random(seed, 8))
	}
	return all
}

// fields spells out every field that the encoding must keep, without using the encoding.
func fields(m *model.Model) string {
	type spelt struct {
		Shape    tensor.Shape
		Ranges   []tensor.Range
		Constant *tensor.Array
	}
	tensors := make([]spelt, len(m.Tensors))
	for i, t := range m.Tensors {
		if tensors[i] = (spelt{Shape: t.Shape, Ranges: t.Ranges}); t.Constant != nil {
			tensors[i].Constant = t.Constant.Array()
		}
	}
	values := []any{m.Salt, m.Input, m.Output, tensors}
	for _, op := range m.Ops {
		values = append(values, op.Out, fmt.Sprintf("%T", op.Func), op.Func)
	}
	text, _ := json.Marshal(values)
	return strings.ReplaceAll(string(text), "null", "[]")
}

func TestDecodingGivesBackEveryField(t *testing.T) {
	kinds := map[string]bool{}
	for i, m := range slices.AppendSeq(everyKind(), maps.Values(programs.Awkward())) {
		decoded, err := model.Decode(encode(m))
		if err != nil || fields(decoded) != fields(m) {
			t.Fatalf("model %d came back changed: %v", i, err)
		}
		if inputs := programs.Inputs(m, 5, 1); !slices.EqualFunc(decoded.Run(inputs), m.Run(inputs), bytes.Equal) {
			t.Errorf("model %d gives other outputs", i)
		}
		for _, op := range m.Ops {
			kinds[fmt.Sprintf("%T", op.Func)] = true
		}
	}
	if len(kinds) != 8 {
		t.Errorf("only these kinds of op were tried: %v", kinds)
	}
}

// Stores keep such files for good, so these are never written again. Between them they have every kind of op.
func TestStoredModelsKeepTheirMeaning(t *testing.T) {
	meaning := sha256.New()
	for _, name := range []string{"random", "forest", "wide"} {
		file, err := os.ReadFile("testdata/" + name + ".model")
		if err != nil {
			t.Fatal(err)
		}
		m, err := model.Decode(file)
		if err != nil {
			t.Fatal(name, err)
		}
		fmt.Fprintln(meaning, fields(m), m.Run(programs.Inputs(m, 20, 1)))
	}
	if got := fmt.Sprintf("%x", meaning.Sum(nil)); got != "83275baa5c8878c4ac136727804b24b915178ce241107562418356ca9131eb89" {
		t.Errorf("got %s", got)
	}
}

func TestTheDigestCoversTheRanges(t *testing.T) {
	m := programs.Perceptron(0, 10, 3)
	before := m.Digest()
	for id, x := range m.Tensors {
		if x.Ranges[0].Hi--; m.Digest() == before {
			t.Errorf("a range of tensor %d changed, and the digest didn't", id)
		}
		x.Ranges[0].Hi++
	}
}

func TestAWeightOfEightBitsTakesOneByte(t *testing.T) {
	const weights = 1003*1000 + 1000*2
	if size := len(encode(programs.Perceptron(0, 1000, 2))); size < weights || size > weights*102/100 {
		t.Errorf("%d weights take %d bytes", weights, size)
	}
}

// numbers is a file whose body is so many varints.
func numbers(values ...int64) []byte {
	file := []byte(header)
	for _, v := range values {
		file = binary.AppendVarint(file, v)
	}
	return file
}

func TestAMalformedFileIsRefusedByName(t *testing.T) {
	// No salt, an input and an output, and one tensor, whose shape is [2] and whose range is from 0 to 1.
	begin := func(rest ...int64) []byte { return numbers(append([]int64{0, 0, 0, 1, 1, 2, 1, 0, 1}, rest...)...) }
	shorts := func(lo, hi int64, distances ...byte) []byte { return append(append(begin(2, lo, hi), distances...), 0) }
	for _, c := range []struct {
		file []byte
		want string
	}{
		{begin(0, 0, 0), ""},
		{shorts(0, 1, 1, 0), ""},
		{[]byte("sliceproof model 3\n"), "can't read it"},
		{begin(0, 0), "too soon"},
		{begin(0, 0, 0, 0), "follow its end"},
		{append(begin(0, 0), 0x80, 0), "canonical"},
		{numbers(1, 256), "out of range"},
		{numbers(-1), "too soon"},
		{numbers(1 << 40), "too soon"},
		{shorts(0, 2, 1, 0), "canonical"},
		{shorts(-1, 1, 2, 1), "canonical"},
		{shorts(1<<16, 1<<16+1, 1, 0), "canonical"},
		{append(begin(1, 0, 0), 0, 0), "don't fit its shape"},
		{numbers(0, 0, 0, 1, 1, 0, 1, 0, 1, 0, 0, 0), "bad shape"},
		{numbers(0, 0, 0, 1, 1, 2, 1, 1, 0, 0, 0, 0), "bad ranges"},
		{begin(0, 0, 1, 99, 0), "no op of kind 99"},
		{begin(0, 0, 1, 5, 0, 7, 2), "a tensor that it lacks"},
	} {
		if _, err := model.Decode(c.file); (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%x: got %v, want %q", c.file[len(header):], err, c.want)
		}
	}
}

// Each list claims nearly all of the file: the ops, a forest's trees, a tree's splits, and a split's edges.
func TestNestedListsCannotMultiplyTheMemory(t *testing.T) {
	const n = 1 << 20
	file := append(numbers(0, 0, 0, 0, n, 7, 0, 0, 0, 0, 0, n, n, 0, n), make([]byte, n)...)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := model.Decode(file)
	runtime.ReadMemStats(&after)
	if taken := after.TotalAlloc - before.TotalAlloc; err == nil || taken > 100*n {
		t.Errorf("a file of %d bytes took %d: %v", n, taken, err)
	}
}

func FuzzDecode(f *testing.F) {
	for _, m := range everyKind() {
		if file := encode(m); len(file) < 8<<10 {
			f.Add(file)
		}
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		if m, err := model.Decode(file); err == nil && !bytes.Equal(encode(m), file) {
			t.Error("a model has a second spelling")
		}
	})
}
