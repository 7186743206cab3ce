// Command mutate disables each check of the Go and Python verifiers in turn, and lists the first test
// that then fails. It exits 1 if some check can go without any test failing. Run it from the top of the
// tree, which it leaves as it is:
//
//	go run ./test/mutate [regexp of the files to take]
package main

import (
	"encoding/json"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// sources is the verifiers. Those written on a machine only assert, so whole packages can
// be listed. In the others every refusal is a check.
var sources = []struct {
	pattern  string
	refusals bool
}{
	{"internal/zk/*/*.go", false},
	{"internal/proof/*.go", false},
	{"internal/proof/slice/*.go", false},
	{"internal/proof/member.go", true},
	{"internal/proof/stack.go", true},
	{"internal/zk/hash/hash.go", true},
	{"internal/zk/logup/logup.go", true},
	{"internal/zk/machine/native.go", true},
	{"receipt/card.go", true},
	{"receipt/columns.go", true},
	{"receipt/id.go", true},
	{"receipt/leaf.go", true},
	{"receipt/logproof/*.go", true},
	{"receipt/outline.go", true},
	{"receipt/seal.go", true},
	{"receipt/size.go", true},
	{"receipt/split.go", true},
	{"receipt/receipt.go", true},
	{"receipt/place.go", true},
	{"receipt/verify.go", true},
}

// witnesses is the packages whose tests are run next, if those of a check's own package all pass.
var witnesses = []string{"./internal/zk/circuit", "./internal/proof/slice", "./receipt", "./internal/proof"}

// logWitnesses takes their place for the checks of the log, which no proof depends on.
var logWitnesses = []string{"./internal/storage/translog", "./internal/tool/audit"}

// redundant is the checks whose loss no test can notice, by their functions. These parsers end by encoding what they have
// read and comparing it with their input, which refuses all that their earlier checks do.
var redundant = map[string][]string{
	"parseIndex":     {"err != nil"},
	"ParseInclusion": {"!ok", "errors.Join(badExtra, badLeaf, badIndex, badProof) != nil"},
	"cutEntry":       {"err != nil", "string(e.Prefix[:]) != entryPrefix"},
	// After an error there is no time, which the next condition refuses.
	"Cosignature": {"err != nil"},
}

func main() {
	log.SetFlags(0)
	filter := regexp.MustCompile(strings.Join(os.Args[1:], "|"))
	var mutants []mutant
	for _, s := range sources {
		for _, file := range must(filepath.Glob(s.pattern)) {
			if !strings.HasSuffix(file, "_test.go") && filter.MatchString(file) {
				mutants = append(mutants, must(mutate(file, s.refusals))...)
			}
		}
	}
	for _, file := range must(filepath.Glob("reference/*.py")) {
		if filter.MatchString(file) {
			mutants = append(mutants, mutatePython(file)...)
		}
	}
	mutants = slices.DeleteFunc(mutants, func(m mutant) bool { return slices.Contains(redundant[m.function], m.check) })
	var all []string
	for _, m := range mutants {
		all = append(all, m.pkg())
	}
	if test := firstFailure(slices.Compact(all)); test != "" {
		log.Fatalf("%s fails with every check in place", test)
	}

	missed := 0
	fmt.Println("| Where | Check | Test that fails without it |\n|---|---|---|")
	for _, m := range mutants {
		test := m.try()
		if test == "" {
			test, missed = "**none**", missed+1
		}
		fmt.Printf("| %s:%d | `%s` | %s |\n", m.file, m.line, strings.ReplaceAll(m.check, "|", `\|`), test)
	}
	if missed > 0 {
		log.Fatalf("%d of %d checks can go without any test failing", missed, len(mutants))
	}
}

func (m mutant) python() bool { return filepath.Ext(m.file) == ".py" }

// pkg is the package that has the check's own tests.
func (m mutant) pkg() string {
	if m.python() {
		return "./test/reference"
	}
	return "./" + filepath.Dir(m.file)
}

// try is firstFailure with the mutant in place.
func (m mutant) try() string {
	dir := must(os.MkdirTemp("", "mutate"))
	defer os.RemoveAll(dir)
	if m.python() {
		return m.tryPython(dir)
	}
	source, overlay := filepath.Join(dir, "mutant.go"), filepath.Join(dir, "overlay.json")
	write(source, m.source)
	write(overlay, must(json.Marshal(map[string]any{"Replace": map[string]string{m.file: source}})))
	return firstFailure([]string{m.pkg()}, "-overlay", overlay)
}

var failure = regexp.MustCompile(`--- FAIL: (\S+)`)

// firstFailure names the first test to fail, of some packages and then the witnesses.
func firstFailure(packages []string, flags ...string) string {
	switch {
	case slices.Equal(packages, []string{"./test/reference"}):
	case slices.Equal(packages, []string{"./receipt/logproof"}):
		packages = append(packages, logWitnesses...)
	default:
		packages = append(packages, witnesses...)
	}
	for i, pkg := range packages {
		if slices.Contains(packages[:i], pkg) {
			continue
		}
		if test := runTests(pkg, flags...); test != "" {
			return test
		}
	}
	return ""
}

// runTests names the first of a package's tests to fail, if any does.
func runTests(pkg string, flags ...string) string {
	out, err := exec.Command("go", append([]string{"test", "-failfast", "-vet=off", pkg}, flags...)...).CombinedOutput()
	if test := failure.FindSubmatch(out); test != nil {
		return filepath.Base(pkg) + "." + string(test[1])
	}
	if err != nil {
		log.Fatalf("%s: %v\n%s", pkg, err, out)
	}
	return ""
}

func write(path string, b []byte) { must(0, os.WriteFile(path, b, 0o666)) }

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
