package reference

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/release"
	"github.com/sliceproof/sliceproof/internal/tool/verdict"
	"github.com/sliceproof/sliceproof/receipt"
)

const jar, wasiModule = "../../dist/sliceproof-" + release.Current + ".jar", "../../dist/sliceproof-verify.wasm"

func needJar(t testing.TB) {
	if os.Getenv("SLICEPROOF_JAVA") == "" {
		t.Skip("needs SLICEPROOF_JAVA and make jar, which make test provides")
	}
}

// A hostAnswer is a line that a program of testdata prints.
type hostAnswer struct {
	Kind   verdict.Kind
	Result *receipt.Result
	First  string
	Marked bool
	Took   time.Duration
}

// ask has a program judge some questions in order, in one instance of the module.
func ask(t testing.TB, questions []verdict.Question, argv ...string) (answers []hostAnswer) {
	dir, written := t.TempDir(), map[string]string{}
	write := func(data []byte) string {
		if written[string(data)] == "" {
			written[string(data)] = filepath.Join(dir, fmt.Sprint(len(written)))
			must(0, os.WriteFile(written[string(data)], data, 0o600))
		}
		return written[string(data)]
	}
	var lines []string
	for _, q := range questions {
		words := []string{write(q.Receipt), *q.Model, *q.ID}
		if q.Request != nil {
			words = append(words, write(q.Request))
		}
		lines = append(lines, strings.Join(words, " "))
	}
	list := write([]byte(strings.Join(lines, "\n")))
	cmd := exec.CommandContext(t.Context(), argv[0], append(argv[1:], list)...)
	cmd.Env, cmd.Stderr = append(os.Environ(), "PYTHONPATH=../../web/wasi"), t.Output()
	for line := range bytes.Lines(must(cmd.Output())) {
		answers = append(answers, hostAnswer{})
		must(0, json.Unmarshal(line, &answers[len(answers)-1]))
	}
	if len(answers) != len(questions) {
		t.Fatalf("%d questions got %d answers", len(questions), len(answers))
	}
	return answers
}

func askJava(t testing.TB, questions []verdict.Question) []hostAnswer {
	return ask(t, questions, os.Getenv("SLICEPROOF_JAVA"), "-Dfile.encoding=UTF-8", "-cp", jar, "testdata/Judge.java")
}

func questionOn(f frozen) verdict.Question {
	return verdict.Question{Receipt: f.Receipt, Model: new(f.Result.Model.String()), ID: &f.Result.ID}
}

// hostQuestions has every frozen receipt, and then forgeries of it, which so meet an instance that knows the true card and seal.
func hostQuestions(t *testing.T) (questions []verdict.Question, forged []bool) {
	add := func(q verdict.Question, isForged bool) {
		questions, forged = append(questions, q), append(forged, isForged)
	}
	all := frozenReceipts(t)
	for i, f := range all {
		good, withRequest := questionOn(f), questionOn(f)
		withRequest.Request = f.Request
		add(good, false)
		add(withRequest, false)
		start, own, seal, _ := receipt.Split(f.Receipt)
		// A forged leaf or seal has the seal checked anew, so each receipt gets only one such forgery.
		costly := []int{len(start) + len(own)/2, len(start) + len(own), len(f.Receipt) - len(seal)/2 - i, len(f.Receipt) - 1}
		for _, at := range []int{0, len(start) - 1, costly[i%len(costly)]} {
			changed := good
			changed.Receipt = slices.Clone(f.Receipt)
			changed.Receipt[at] ^= 1
			add(changed, true)
		}
		short, otherID, otherModel, otherRequest := good, good, good, good
		short.Receipt, otherID.ID, otherModel.Model = f.Receipt[:len(start)+3], new("another"), new(receipt.Digest{1}.String())
		otherRequest.Request = []byte(`{"inputs":[]}`)
		for _, q := range []verdict.Question{short, otherID, otherModel, otherRequest} {
			add(q, true)
		}
		add(good, false)
	}
	return questions, forged
}

func TestEachHostOfTheModuleJudgesAsGoDoes(t *testing.T) {
	needJar(t)
	t.Parallel()
	questions, forged := hostQuestions(t)
	inJava := askJava(t, questions)
	inWasmtime := ask(t, questions, os.Getenv("SLICEPROOF_PYTHON"), "-B", "testdata/judge.py", wasiModule)
	verifier := new(receipt.Verifier)
	for i, q := range questions {
		want := verdict.Judge(verifier, q)
		if forged[i] == (want.Kind == verdict.Verified) {
			t.Fatalf("question %d is %s in Go: %s", i, want.Kind, want.Detail)
		}
		for host, got := range map[string]hostAnswer{"Java": inJava[i], "Wasmtime": inWasmtime[i]} {
			if got.Kind != want.Kind || !reflect.DeepEqual(got.Result, want.Result) {
				t.Errorf("question %d is %s in %s with %+v, and %s in Go with %+v", i, got.Kind, host, got.Result, want.Kind, want.Result)
			}
		}
		if r := want.Result; r != nil && r.Outputs[0].Datatype == "FP32" {
			first, _ := strconv.ParseFloat(inJava[i].First, 32)
			if float32(first) != float32(r.Outputs[0].Data[0]) || inJava[i].Marked != (len(r.Saturated) > 0) {
				t.Errorf("question %d gives a Java program %+v", i, inJava[i])
			}
		}
	}
}

func TestTheJarIsACommand(t *testing.T) {
	needJar(t)
	t.Parallel()
	const path = "../../receipt/testdata/example.receipt"
	file := must(os.ReadFile(path))
	model := must(receipt.NamedModel(file)).String()
	good := verdict.Judge(new(receipt.Verifier), verdict.Question{Receipt: file, Model: &model})
	for _, c := range []struct {
		args string
		code int
		says string
	}{
		{path + " --model " + model, 0, good.Text},
		{path + " --json --request ../../receipt/testdata/example.request.json --tenant insurer-01 --model " + model, 0, `"id":"claim-2"`},
		{path + " --tenant= --model " + model, 1, `its tenant is "insurer-01"`},
		{path + " --witness w --model " + model, 1, "a date needs an inclusion file"},
		{path + " --model " + receipt.Digest{}.String(), 1, "its model is " + model},
		{path + " --id claim-2 --id claim-3 --model " + model, 1, "given twice"},
		{path + " --tenat acme --model " + model, 1, "--tenat"},
		{path, 1, "Usage"},
		{"absent.receipt --model " + model, 1, "absent.receipt"},
		{"/dev/zero --model " + model, 1, verdict.TooLong.Detail},
	} {
		cmd := exec.CommandContext(t.Context(), os.Getenv("SLICEPROOF_JAVA"), append([]string{"-jar", jar, "verify"}, strings.Fields(c.args)...)...)
		if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != c.code || !strings.Contains(string(out), c.says) {
			t.Errorf("verify %s exits with %d, and says %s", c.args, cmd.ProcessState.ExitCode(), out)
		}
	}
}

// BenchmarkJVM times one thread on each frozen receipt, whose seals are new to it, and then on one receipt again and again.
func BenchmarkJVM(b *testing.B) {
	needJar(b)
	var questions []verdict.Question
	for _, f := range frozenReceipts(b) {
		questions = append(questions, questionOn(f))
	}
	const repeats = 30_000
	seals := len(questions)
	answers := askJava(b, append(questions, slices.Repeat(questions[seals-1:], repeats)...))
	mean := func(some []hostAnswer) (ms float64) {
		for _, a := range some {
			ms += a.Took.Seconds() * 1000 / float64(len(some))
		}
		return ms
	}
	b.ReportMetric(mean(answers[:1]), "ms/first")
	b.ReportMetric(mean(answers[seals/2:seals]), "ms/new-seal")
	b.ReportMetric(mean(answers[seals:]), "ms/known-seal")
}
