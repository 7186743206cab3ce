package importer_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/exact/exacttest"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/receipt"
)

const usualFiles = 4000

var hostileFiles = flag.Int("hostile", usualFiles, "how many random and mutated files to hold against ONNX Runtime")

// TestHostileFilesMeanWhatTheyDoToONNXRuntime gives random and mutated files to Import. If ONNX Runtime runs one
// that it takes, the outputs must be the same. It may refuse a few, for a kernel that it lacks or a fault in a part that
// no output depends on: those have no second meaning. To look at a file, run testdata/hostile.py with its seed.
func TestHostileFilesMeanWhatTheyDoToONNXRuntime(t *testing.T) {
	needPython(t)
	const group = 1000
	var all tally
	t.Cleanup(func() { all.check(t) })
	for first := 0; first < *hostileFiles; first += group {
		t.Run(fmt.Sprint(first), func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			python(t, nil, "testdata/hostile.py", dir, fmt.Sprint(first), fmt.Sprint(group))
			var trials []trial
			exactForms := exacttest.New(t)
			for seed := first; seed < first+group; seed++ {
				path := filepath.Join(dir, fmt.Sprint(seed, ".onnx"))
				m, err := importer.Import(read(t, path))
				if err == nil {
					importer.CheckPromises(t, m)
					trials = append(trials, newTrial(t, path, m)...)
					exactForms.AddSource(t, read(t, path), m, requests(m, randomInputs(m, 8)))
				}
			}
			if len(trials) < group/8 {
				t.Fatalf("only %d files were taken, which tests too little", len(trials))
			}
			judge(t, trials, &all, first >= usualFiles)
		})
	}
}

// File 59707 is an outlier, because one result of its softmax is near a tie.
func TestASecondMeaningIsNotTracedToTies(t *testing.T) {
	if *hostileFiles <= usualFiles {
		t.Skip("only make check-importer traces outliers")
	}
	path := filepath.Join(t.TempDir(), "59707.onnx")
	python(t, nil, "testdata/hostile.py", filepath.Dir(path), "59707", "1")
	m, err := importer.Import(read(t, path))
	if err != nil {
		t.Fatal(err)
	}
	ours, name := newTrial(t, path, m)[0], m.Outputs[0].Name
	theirs := slices.Concat(askOracle(t, ours)[0].Outputs[name]...)
	if !tracedToTies(t, ours, name, theirs, 2e-4) {
		t.Fatal("the true outputs are not traced")
	}
	ours.outputs[name][0][0] += 0.03
	if tracedToTies(t, ours, name, theirs, 2e-4) {
		t.Error("a value that is off by one code was put down to ties")
	}
}

// A trial is a file with some requests and our outputs, by port, request and element.
type trial struct {
	Path            string
	Inputs, outputs map[string][][]float32
	Nudge           float64 // is for ONNX Runtime alone: see tracedToTies
	Seed            int     // if not 0, picks half of the values for the nudge
}

// randomInputs is by port, request and element.
func randomInputs(m *model.Model, requests int) [][][]float32 {
	r := rand.New(rand.NewPCG(1, 2))
	inputs := make([][][]float32, len(m.Inputs))
	for i, port := range m.Inputs {
		for range requests {
			values := make([]float32, onnx.Count(port.Shape))
			for c := range values {
				values[c] = float32(r.IntN(4))
				if port.Datatype == "FP32" {
					values[c] = float32(r.NormFloat64())
				}
			}
			inputs[i] = append(inputs[i], values)
		}
	}
	return inputs
}

// newTrial returns none if the model refuses the requests, as it does an index that is outside its table.
func newTrial(t *testing.T, path string, m *model.Model) []trial {
	const requests = 96
	card, inputs := &receipt.Card{Inputs: m.Inputs}, randomInputs(m, requests)
	for k := range requests {
		_, err := card.Quantize(request(card, inputs, k))
		if err != nil {
			return nil
		}
	}
	return []trial{{path, byName(m.Inputs, inputs), byName(m.Outputs, run(t, m, inputs)), 0, 0}}
}

func byName(ports []receipt.Port, values [][][]float32) map[string][][]float32 {
	named := map[string][][]float32{}
	for i, port := range ports {
		named[port.Name] = values[i]
	}
	return named
}

// A tally counts outputs. Ties are rare, so even outliers that are traced to them may be only one in a thousand.
type tally struct{ compared, outliers atomic.Int64 }

func (c *tally) check(t *testing.T) {
	compared, outliers := c.compared.Load(), c.outliers.Load()
	t.Logf("of %d outputs, %d are outliers", compared, outliers)
	if outliers > compared/1000 {
		t.Error("that is more than rounding explains")
	}
}

// outlierShare is the share of its values that must differ for an output to be an outlier.
const outlierShare = 0.05

// A verdict is ONNX Runtime's outputs for a trial, or why it has none.
type verdict struct {
	Outputs map[string][][]float32
	Error   string
}

func askOracle(t *testing.T, trials ...trial) []verdict {
	question, err := json.Marshal(trials)
	if err != nil {
		t.Fatal(err)
	}
	answers, verdicts := json.NewDecoder(bytes.NewReader(python(t, question, "testdata/oracle.py"))), make([]verdict, len(trials))
	for i := range verdicts {
		if err := answers.Decode(&verdicts[i]); err != nil {
			t.Fatal(err)
		}
	}
	return verdicts
}

// tracedToTies reports whether an output differs only where a result that we round by a documented rule is within 0.0002 of a tie.
// Those are a softmax, a normalization, and a product with a float bias. ONNX Runtime shows where that is: its own values change there
// when those results are nudged up or down. A second meaning would show in the other values too, of which there must be plenty,
// unless every value of ours is one of the three that it gave.
func tracedToTies(t *testing.T, ours trial, name string, theirs []float32, margin float64) bool {
	mine := slices.Concat(ours.outputs[name]...)
	for _, nudge := range []float64{2.5e-5, 5e-5, 1e-4, 2e-4} {
		up, down := ours, ours
		up.Nudge, down.Nudge = nudge, -nudge
		nudged := askOracle(t, up, down)
		above, below := slices.Concat(nudged[0].Outputs[name]...), slices.Concat(nudged[1].Outputs[name]...)
		if len(mine) != len(theirs) || len(above) != len(theirs) || len(below) != len(theirs) {
			return false
		}
		var steadyMine, steadyTheirs []float32
		allMet := true
		for i, v := range theirs {
			allMet = allMet && (near(mine[i], v, margin) || near(mine[i], above[i], margin) || near(mine[i], below[i], margin))
			if near(v, above[i], margin) && near(v, below[i], margin) {
				steadyMine, steadyTheirs = append(steadyMine, mine[i]), append(steadyTheirs, v)
			}
		}
		if (allMet || len(steadyMine) >= len(mine)/4) && differing(steadyMine, steadyTheirs, margin) == 0 {
			t.Logf("%s is traced to ties: %d of %d values are not within %g of one, and all of those agree", filepath.Base(ours.Path), len(steadyMine), len(mine), nudge)
			return true
		}
	}
	return false
}

// judge allows no outlier among the files that make test takes. Among the others, each must be traced to ties.
func judge(t *testing.T, trials []trial, all *tally, mayTrace bool) {
	verdicts := askOracle(t, trials...)
	refused := 0
	for i, ours := range trials {
		theirs := verdicts[i]
		if theirs.Error != "" {
			refused++
			t.Logf("we take %s, and ONNX Runtime doesn't: %.400q", filepath.Base(ours.Path), theirs.Error)
			continue
		}
		margin, step := 1e-5, 0.051
		if file := read(t, ours.Path); bytes.Contains(file, []byte("Softmax")) || bytes.Contains(file, []byte("Normalization")) {
			margin = 2e-4 // these are proved in fixed point, and a softmax holds logarithms to 1/4096
			// So a value near a tie goes the other way in every request that has it, and quantizing it again can add a
			// code. Such an output is still an outlier.
			step *= 2
		}
		for name, values := range ours.outputs {
			mine, other := slices.Concat(values...), slices.Concat(theirs.Outputs[name]...)
			share := differing(mine, other, margin)
			all.compared.Add(1)
			if share > outlierShare {
				all.outliers.Add(1)
			}
			if share > outlierShare && !(mayTrace && tracedToTies(t, ours, name, other, margin)) {
				t.Errorf("%s is an outlier: %.0f%% of output %s differ", filepath.Base(ours.Path), 100*share, name)
			}
			// Rounding moves some values by a code, which is at most 0.05 here, and later nodes make a few of those more.
			if share > 0.4 || differing(mine, other, step) > 0.05 {
				t.Errorf("%s has two meanings: %.0f%% of output %s differ", filepath.Base(ours.Path), 100*share, name)
			}
		}
	}
	t.Logf("%d files were compared, and ONNX Runtime refused %d more", len(trials)-refused, refused)
	if refused > len(trials)/10 {
		t.Errorf("ONNX Runtime refused %d of the %d files that we take", refused, len(trials))
	}
}

// differing returns the share of values that differ by more than a margin.
func differing(ours, theirs []float32, margin float64) float64 {
	if len(ours) != len(theirs) {
		return 1
	}
	count := 0.0
	for i, v := range ours {
		if !near(v, theirs[i], margin) {
			count++
		}
	}
	return count / float64(len(ours))
}

func near(a, b float32, margin float64) bool {
	return math.Abs(float64(a-b)) <= max(margin, 1e-5*math.Abs(float64(a)))
}

func needPython(t *testing.T) {
	if os.Getenv("SLICEPROOF_PYTHON") == "" {
		t.Skip("needs SLICEPROOF_PYTHON, a Python with requirements-test.txt, which make test provides")
	}
}

func python(t *testing.T, input []byte, args ...string) []byte {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), os.Getenv("SLICEPROOF_PYTHON"), append([]string{"-B"}, args...)...)
	var stderr bytes.Buffer
	// The oracle forks, and a child hangs if another thread held a lock. ONNX Runtime's telemetry has such a thread.
	cmd.Env, cmd.Stdin, cmd.Stderr = append(os.Environ(), "OMP_NUM_THREADS=1", "ORT_DISABLE_TELEMETRY=1"), bytes.NewReader(input), &stderr
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v\n%s", err, &stderr)
	}
	return out
}
