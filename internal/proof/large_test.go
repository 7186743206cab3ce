package proof

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/proof/lower"
)

// A gauge is a file that measures the live heap as it is read and written.
type gauge struct {
	*os.File
	t     *testing.T
	most  int64 // that a step may add to the heap
	mu    sync.Mutex
	step  string
	began int64
	moved int // bytes, since the last measure
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func (g *gauge) during(step string, f func()) {
	g.step, g.began = step, liveHeap()
	f()
	g.measure(1 << 30)
}

func (g *gauge) measure(moved int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.moved += moved; g.moved < 4<<20 {
		return
	}
	if g.moved = 0; liveHeap()-g.began > g.most {
		g.t.Errorf("%s holds %d bytes, and may hold %d", g.step, liveHeap()-g.began, g.most)
	}
}

func (g *gauge) ReadAt(to []byte, offset int64) (int, error) {
	g.measure(len(to))
	return g.File.ReadAt(to, offset)
}

func (g *gauge) Write(data []byte) (int, error) {
	g.measure(len(data))
	return g.File.Write(data)
}

// fill replaces the file's bytes.
func (g *gauge) fill(write func(io.Writer) error) *io.SectionReader {
	g.File = must(os.Create(filepath.Join(g.t.TempDir(), "file")))
	own := g.File
	g.t.Cleanup(func() { own.Close() })
	must(0, write(struct{ io.Writer }{g}))
	return io.NewSectionReader(g, 0, must(g.Stat()).Size())
}

// Each model has many layers, and a shelf with no memory. Whatever kept its weights would hold three times what a step may.
func TestNoStepHoldsAWholeModel(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2)) // each core may hold a tensor
	quantized := synth.Spec{Inputs: 8, Width: 768, Layers: 56, Outputs: 1}
	for name, file := range map[string]func() onnx.File{
		"a transformer":     synth.Decoder{Vocabulary: 600, Width: 512, Hidden: 1024, Layers: 12, Heads: 16, Groups: 16, Lengths: []int{1, 2}}.File,
		"a quantized model": func() onnx.File { return onnx.FileOf(synth.Generate(quantized)) },
	} {
		t.Run(name, func(t *testing.T) {
			g := &gauge{t: t, most: 1 << 40}
			source := g.fill(func(w io.Writer) error { return second(io.Copy(w, must(importer.ExactFile(file())))) })
			g.most = 18 << 20

			var m *model.Model
			shelf := model.NewShelf(0)
			g.during("importing", func() { m = must(importer.ImportFile(source, importer.Options{Shelf: shelf, Room: int(g.most)})) })
			if int64(shelf.OnDisk()) < 3*g.most {
				t.Fatalf("the model has only %d bytes", shelf.OnDisk())
			}
			if _, err := importer.ImportFile(io.NewSectionReader(g.File, 0, source.Size()), importer.Options{Room: int(g.most)}); err != importer.ErrNoRoom {
				t.Errorf("with its constants in memory: %v", err)
			}
			var compiled *io.SectionReader
			g.during("encoding", func() { compiled = g.fill(m.Encode) })

			// The joins would take most of the time, and read no weights. So only the slices have keys.
			var p *Prover
			manifest := &Manifest{plans: []*plan{newPlan(m, m, 16)}}
			g.during("loading", func() { p = newProverOf(manifest, must(model.Load(compiled, m.Digest(), model.NewShelf(0)))) })
			inputs := [][]byte{make([]byte, m.Width(m.Input))}
			g.during("running", func() {
				if !bytes.Equal(p.model.Run(inputs)[0], m.Run(inputs)[0]) {
					t.Error("the loaded model gives other outputs")
				}
			})
			for node := range manifest.finest().Slices {
				program := must(manifest.finest().program(p.compiler, node, 1))
				if read := program.OnDisk(); read > g.most || read > 4*manifest.finest().Passes[node].Constants {
					t.Errorf("slice %d reads %d bytes", node, read)
				}
				g.during("a slice", func() { program.Constants() })
			}

			shelf.Close()
			runtime.GC()
			must(newPlans(m, m, lower.NewCompiler(m), []int{4}, []int{1})) // which would panic if it read a weight
		})
	}
}

func second[T any](_ T, err error) error { return err }
