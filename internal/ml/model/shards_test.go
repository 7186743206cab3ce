package model_test

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/base/scratch"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/programs"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// The constants of withShards have so many values. Each is over the most that a program holds, and the first has two shards.
const long, short = 1<<19 + 2, 1<<16 + 2

// withShards has large constants of every width, and one of them twice.
func withShards(shelf *model.Shelf) *model.Model {
	m := programs.NewMaker(0)
	m.Shelf = shelf
	in := m.Input(2)
	terms := []tensor.Term{tensor.Times(1, m.Whole(in))}
	read := func(a *tensor.Array) {
		terms = append(terms, tensor.Term{Coef: 1, Summed: a.Shape[1:], Factors: []tensor.View{tensor.At(m.Constant(a), 0, 1)}})
	}
	shorts := func(n int, most int16) *tensor.Array {
		values := make([]int16, n)
		values[1], values[n-1] = -most, most-1
		return tensor.Shorts(tensor.Shape{2, n / 2}, values)
	}
	for _, a := range []*tensor.Array{shorts(long, 100), shorts(short, 30000), shorts(short, 30000)} {
		read(a)
	}
	for _, most := range []int32{1 << 20, 1 << 26} {
		values := make([]int32, short)
		values[2], values[short-2] = most, -most
		read(tensor.Ints(tensor.Shape{2, short / 2}, values))
	}
	return m.Finish([]model.TensorID{in}, m.Sum(tensor.Shape{2}, terms...))
}

const shardBytes = long + short*(2+3+4)

func load(file []byte, digest [32]byte, shelf *model.Shelf) (*model.Model, error) {
	return model.Load(io.NewSectionReader(bytes.NewReader(file), 0, int64(len(file))), digest, shelf)
}

func TestAModelIsTheSameInMemoryAndOnTheDisk(t *testing.T) {
	held := withShards(nil)
	file, inputs := encode(held), programs.Inputs(held, 3, 1)
	if program := len(file) - shardBytes; program < 0 || program > 1000 {
		t.Errorf("its program has %d bytes, so a constant is missing or is there twice", program)
	}
	for memory, want := range map[int]int{0: 2*long + 10*short, 2 * long: 10 * short, 1 << 30: 0} {
		built, loaded := model.NewShelf(memory), model.NewShelf(memory)
		m, err := load(file, held.Digest(), loaded)
		if err != nil {
			t.Fatal(err)
		}
		for _, m := range []*model.Model{m, withShards(built)} {
			if !bytes.Equal(encode(m), file) || fields(m) != fields(held) || !slices.EqualFunc(m.Run(inputs), held.Run(inputs), bytes.Equal) {
				t.Errorf("with %d bytes of memory it is another model", memory)
			}
		}
		if built.OnDisk() != want || loaded.OnDisk() != want {
			t.Errorf("with %d bytes of memory, %d and %d are on the disk, and not %d", memory, built.OnDisk(), loaded.OnDisk(), want)
		}
	}
}

func TestEveryPartIsCheckedAgainstTheDigest(t *testing.T) {
	m := withShards(nil)
	file := encode(m)
	places := tensor.Count(0, len(file)-shardBytes)
	at := len(places)
	for _, size := range []int{1 << 19, 2, 2 * short, 3 * short, 4 * short} {
		places, at = append(places, at, at+size-1), at+size
	}
	for _, at := range places {
		file[at] ^= 1
		if _, err := load(file, m.Digest(), model.NewShelf(0)); err == nil || at >= 28 && err != model.ErrOtherModel {
			t.Fatalf("with byte %d of %d changed: %v", at, len(file), err)
		}
		file[at] ^= 1
	}
	for _, other := range [][]byte{file[:len(file)-1], append(file, 0), file[:len(file)-shardBytes], file[28 : len(file)-shardBytes]} {
		if _, err := load(other, m.Digest(), model.NewShelf(0)); err == nil {
			t.Errorf("%d bytes of %d were taken", len(other), len(file))
		}
	}
}

func unzipped(t *testing.T, name string) []byte {
	zipped, err := os.ReadFile("testdata/" + name + ".model.gz")
	if err != nil {
		t.Fatal(err)
	}
	r, _ := gzip.NewReader(bytes.NewReader(zipped))
	file, _ := io.ReadAll(r)
	return file
}

// Stores keep such files for good, so these are never written again. The first is as release 0.2.1 stored the same model.
func TestStoredLargeConstantsKeepTheirMeaning(t *testing.T) {
	whole, sharded := unzipped(t, "whole"), unzipped(t, "shards")
	m, err := load(whole, sha256.Sum256(whole), model.NewShelf(0))
	if err != nil || !bytes.Equal(encode(m), sharded) {
		t.Fatalf("the earlier file has another successor: %v", err)
	}
	if m, err = load(sharded, m.Digest(), model.NewShelf(0)); err != nil {
		t.Fatal(err)
	}
	if got := fmt.Sprintf("%x %x", m.Digest(), sha256.Sum256([]byte(fields(m)))); got != "e764ffa1150375036739d26f019d7036e59be4347e31154ed554e4c76eee2d0b 858d479194b1a8fdb8a6f003299e8a08d37f913d7c2fa027189e2c6c1b966a8f" {
		t.Errorf("got %s", got)
	}
}

func TestAFailedDiskIsAnError(t *testing.T) {
	m := withShards(nil)
	file, shelf := encode(m), model.NewShelf(0)
	loaded, _ := load(file, m.Digest(), shelf)
	shelf.Close()
	runtime.GC() // which drops the values that were just read
	if err := loaded.Encode(io.Discard); err == nil {
		t.Error("a model was written without its constants")
	}
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	if _, err := load(file, m.Digest(), model.NewShelf(0)); !errors.Is(err, scratch.ErrDisk) {
		t.Errorf("with no folder: %v", err)
	}
}
