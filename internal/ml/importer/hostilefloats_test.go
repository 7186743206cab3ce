package importer_test

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/receipt"
)

// TestHostileFilesInFloatsMeanWhatTheyDoToONNXRuntime gives random and mutated files to Import. ONNX Runtime must take
// every request that we don't mark, and give the same outputs. To look at a file, run testdata/floats.py with its seed.
func TestHostileFilesInFloatsMeanWhatTheyDoToONNXRuntime(t *testing.T) {
	needPython(t)
	const group = 200
	for first := 0; first < *hostileFiles/5; first += group {
		t.Run(fmt.Sprint(first), func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			python(t, nil, "testdata/floats.py", dir, fmt.Sprint(first), fmt.Sprint(group))
			var trials []trial
			for seed := first; seed < first+group; seed++ {
				path := filepath.Join(dir, fmt.Sprint(seed, ".onnx"))
				m, err := importer.Import(read(t, path))
				if err != nil && !errors.Is(err, importer.ErrUnfit) { // An unfit file may be published already.
					continue
				}
				importer.CheckPromises(t, m)
				for _, all := range newTrial(t, path, m) {
					if ours := unmarked(t, m, all); len(ours.outputs) > 0 {
						trials = append(trials, ours)
					}
				}
			}
			if len(trials) < group/2 {
				t.Fatalf("only %d files were taken, which tests too little", len(trials))
			}
			judgeFloats(t, trials, first >= usualFiles/5)
		})
	}
}

// In version 2 nothing may differ, whatever follows a sum or a function.
func TestHostileFilesInVersion2OfFloatsHaveOneAnswer(t *testing.T) {
	needPython(t)
	const group = 200
	for first := 0; first < *hostileFiles/10; first += group {
		t.Run(fmt.Sprint(first), func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			python(t, nil, "testdata/floats.py", dir, fmt.Sprint(first), fmt.Sprint(group), "2")
			var trials []trial
			for seed := first; seed < first+group; seed++ {
				path := filepath.Join(dir, fmt.Sprint(seed, ".onnx"))
				file, err := importer.Exact(read(t, path))
				if err != nil {
					continue
				}
				m, err := importer.Import(file)
				if errors.Is(err, importer.ErrUnfit) {
					continue
				} else if err = errors.Join(err, os.WriteFile(path, file, 0o600)); err != nil {
					t.Fatalf("%d: %v", seed, err)
				}
				importer.CheckPromises(t, m)
				for _, all := range newTrial(t, path, m) {
					if ours := unmarked(t, m, all); len(ours.outputs) > 0 {
						trials = append(trials, ours)
					}
				}
			}
			compared := 0
			for i, theirs := range askOracle(t, trials...) {
				if theirs.Error != "" {
					t.Logf("we take %s, and ONNX Runtime doesn't: %.400q", trials[i].Path, theirs.Error)
					continue
				}
				if compared++; !reflect.DeepEqual(theirs.Outputs, trials[i].outputs) {
					t.Errorf("%s has two meanings", trials[i].Path)
				}
			}
			if compared < group/3 || compared < len(trials)*9/10 {
				t.Errorf("only %d of %d files were compared, which tests too little", compared, len(trials))
			}
		})
	}
}

// unmarked leaves out the requests whose results are marked.
func unmarked(t *testing.T, m *model.Model, all trial) trial {
	card := &receipt.Card{Inputs: m.Inputs, Outputs: m.Outputs}
	var inputs [][][]float32
	for _, port := range m.Inputs {
		inputs = append(inputs, all.Inputs[port.Name])
	}
	kept := trial{Path: all.Path, Inputs: map[string][][]float32{}, outputs: map[string][][]float32{}}
	for k, codes := range runCodes(t, m, inputs) {
		if card.Saturated(codes) != nil {
			continue
		}
		for name, values := range all.Inputs {
			kept.Inputs[name] = append(kept.Inputs[name], values[k])
		}
		for name, values := range all.outputs {
			kept.outputs[name] = append(kept.outputs[name], values[k])
		}
	}
	return kept
}

// judgeFloats lets a few values differ by more than rounding, since a jump or a pole may follow a sum that is rounded otherwise.
// Beyond the files that make test takes, it leaves out a value that ONNX Runtime reaches or passes once its approximations are nudged.
// There a file may also differ if Import refuses it for a cast that those decide.
func judgeFloats(t *testing.T, trials []trial, mayTrace bool) {
	refused, values, far := 0, 0, 0
	for i, theirs := range askOracle(t, trials...) {
		ours, file := trials[i], filepath.Base(trials[i].Path)
		// Its Gelu is 0 below about -5, where ours is tiny and true. A cast to bool, a Floor or a quotient makes much of that.
		nudged := sync.OnceValue(func() []verdict {
			all := slices.Repeat([]trial{ours}, 32)
			for k := range all { // Most nudge only some values, since ours is 0 too far out in the tail.
				all[k].Nudge, all[k].Seed = 2e-7*float64(1-k%2*2), k/2
			}
			return askOracle(t, all...)
		})
		if theirs.Error != "" {
			refused++
			t.Logf("we take %s, and ONNX Runtime doesn't: %.400q", file, theirs.Error)
			if strings.Contains(theirs.Error, "out of data bounds") && !(mayTrace && slices.ContainsFunc(nudged(), func(v verdict) bool { return v.Error == "" })) {
				t.Errorf("%s has a request whose index is outside its table, and that is not marked", file)
			}
			continue
		}
		for name, rows := range ours.outputs {
			mine, other, count := slices.Concat(rows...), slices.Concat(theirs.Outputs[name]...), 0
			if len(mine) != len(other) {
				t.Fatalf("%s gives %d values, and ONNX Runtime %d", file, len(mine), len(other))
			}
			for c, v := range mine {
				margin, width := max(1e-4, 1e-4*math.Abs(float64(v))), len(rows[0])
				reaches := func(n verdict) bool {
					if n.Error != "" {
						return false
					}
					moved := n.Outputs[name][c/width][c%width]
					return near(v, moved, margin) || min(moved, other[c]) <= v && v <= max(moved, other[c])
				}
				if !near(v, other[c], margin) && !(mayTrace && slices.ContainsFunc(nudged(), reaches)) {
					count++
				}
			}
			if values, far = values+len(mine), far+count; count > 1+len(mine)/20 {
				if _, err := importer.Import(read(t, ours.Path)); !mayTrace || !strings.Contains(fmt.Sprint(err), "can decide its result") {
					t.Errorf("%s has two meanings: %d of %d values differ", file, count, len(mine))
				} else {
					t.Logf("%s has two meanings, and is refused: %v", file, err)
				}
			}
		}
	}
	t.Logf("in %d files, %d of %d values differ, and ONNX Runtime refused %d files more", len(trials)-refused, far, values, refused)
	if refused > len(trials)/10 || far > values/1000 {
		t.Error("that is too many")
	}
}
