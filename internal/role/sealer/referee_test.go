package sealer

import (
	"bytes"
	"fmt"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/role/sealerapi"
)

func TestTheRefereeKeepsFewBoundariesAtATime(t *testing.T) {
	mebibytes := []int64{30, 30, 30, 100, 1, 63, 1}
	groups := inGroups([]model.TensorID{0, 1, 2, 3, 4, 5, 6}, maxKept, func(id model.TensorID) int64 { return mebibytes[id] << 20 })
	if fmt.Sprint(groups) != "[[0 1] [2] [3] [4 5] [6]]" {
		t.Error(groups)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestTheRefereeCommitsToEveryDisputedTensorHoweverFewFitAtOnce(t *testing.T) {
	m := must(importer.Import(synth.Generate(synth.Demo)))
	manifest := must(proof.Compile(t.Context(), m, []int{4}, nil))
	v, d := &version{manifest, must(proof.NewProver(manifest, m))}, &sealerapi.Dispute{Rows: 16, Slices: 4, Chunks: make([][][]byte, 2)}
	for row := range d.Rows {
		d.Order, d.Chunks[row/8] = append(d.Order, d.Rows-1-row), append(d.Chunks[row/8], bytes.Repeat([]byte{byte(9 * row)}, m.Width(m.Input)))
	}
	for id := range manifest.LinkMemory(d.Rows, d.Slices) {
		d.Tensors = append(d.Tensors, int(id))
	}
	whole, piecemeal := must(v.settle(t.Context(), d, 1<<30)), must(v.settle(t.Context(), d, 1))
	if len(whole.Links) <= d.Slices || !reflect.DeepEqual(whole, piecemeal) {
		t.Errorf("with little memory it commits to %d tensors, and with enough to %d", len(piecemeal.Links), len(whole.Links))
	}
}

// The sums of one layer have 64 MiB for this chunk. Blocks of that size are certain to be in the memory profile.
func TestTheRefereeRunsAWideModelAFewRowsAtATime(t *testing.T) {
	m := must(importer.Import(synth.Generate(synth.Spec{Inputs: 4, Width: 16000, Layers: 2, Outputs: 1})))
	codes := slices.Repeat([][]byte{make([]byte, m.Width(m.Input))}, 1024)
	if !bytes.Equal(run(m, codes, []model.TensorID{m.Input}, nil, 0).Outputs, slices.Concat(m.Run(codes)...)) {
		t.Error("its outputs are not a prover's")
	}
	runtime.GC()
	runtime.GC()
	records := make([]runtime.MemProfileRecord, 1<<14)
	n, _ := runtime.MemProfile(records, true)
	var largest int64
	for _, r := range records[:min(n, len(records))] {
		if r.AllocObjects > 0 && slices.ContainsFunc(r.Stack(), func(pc uintptr) bool { return strings.HasSuffix(runtime.FuncForPC(pc).Name(), "sealer.run") }) {
			largest = max(largest, r.AllocBytes/r.AllocObjects)
		}
	}
	if largest == 0 || largest > 16<<20 {
		t.Errorf("its largest block had %d bytes", largest)
	}
}
