package prover

import (
	"bytes"
	"context"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/programs"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
	"github.com/sliceproof/sliceproof/receipt"
)

// damageFileIn overwrites the start of a file that the process has open in a folder, and has unlinked.
func damageFileIn(t *testing.T, folder string) {
	for _, link := range must(filepath.Glob("/proc/self/fd/*")) {
		if name, _ := os.Readlink(link); strings.HasPrefix(name, folder) {
			file := must(os.OpenFile(link, os.O_WRONLY, 0))
			must(file.WriteString("a damaged block"))
			file.Close()
			return
		}
	}
	t.Fatal("no constant is on the disk")
}

func TestAVersionThatTheDiskHasDamagedIsLoadedAgain(t *testing.T) {
	const width = 512
	b := programs.NewMaker(1)
	codes, numbers := b.Read(receipt.Reading{Scale: 1, Max: 100}, width)
	weights := make([]int16, width*width)
	tensor.Fill(weights, 3)
	w := b.Constant(tensor.Shorts(tensor.Shape{width, width}, weights))
	product := tensor.Term{Coef: 1, Summed: []int{width}, Factors: []tensor.View{tensor.At(w, 0, 1), tensor.At(numbers, 1)}}
	m := b.Finish([]model.TensorID{codes}, b.Narrow(b.Sum(tensor.Shape{width}, product), 1, programs.Signed))
	manifest := must(proof.Compile(t.Context(), m, []int{1}, nil))
	commitment := duty.Digest(manifest.Card().Commitment())
	var compiled bytes.Buffer
	m.Encode(&compiled)

	mux := http.NewServeMux()
	proverapi.FileCall.Handle(mux, func(_ context.Context, _ pki.Identity, ref *proverapi.FileRef) (*proverapi.FilePiece, error) {
		file := manifest.Bytes()
		if ref.Compiled {
			file = compiled.Bytes()
		}
		return &proverapi.FilePiece{Data: file[ref.Offset:], Size: len(file)}, nil
	})
	n, loaded, folder := newNode(t, mux), make(chan struct{}, 2), t.TempDir()
	n.repoll, n.weightCalls = func() { loaded <- struct{}{} }, make(chan struct{}, 1)
	t.Setenv("TMPDIR", folder)

	// run has the version ordered, as each poll does, and then runs a chunk.
	run := func() *proverapi.Result {
		n.mu.Lock()
		n.load([]duty.Digest{commitment})
		if n.ready(commitment) == nil {
			n.mu.Unlock()
			<-loaded
			n.mu.Lock()
		}
		a := &attempt{node: n, version: n.ready(commitment)}
		n.mu.Unlock()
		a.Task.Run = true
		runtime.GC() // which drops the values that were last read
		return a.compute(t.Context(), t.Context(), &proverapi.Input{Task: proof.Task{Rows: 1, Slices: 1}, Claims: programs.Inputs(m, 1, 1)})
	}
	sound := run()
	damageFileIn(t, folder)
	if damaged := run(); sound.Error != "" || damaged.Error == "" {
		t.Fatalf("the sound version gives the error %q, and the damaged one %q", sound.Error, damaged.Error)
	}
	if again := run(); again.Error != "" || !bytes.Equal(again.Data, sound.Data) {
		t.Errorf("after the next poll the result differs, with the error %q", again.Error)
	}
}
