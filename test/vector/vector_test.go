// Package vector checks the machine code of the kernels.
//
// Go compiles scalar floats, small copies and some operands of vector methods to legacy
// SSE instructions. One of those, run while the upper halves of the vector registers are
// in use, took 115 ns on a Zen 3, and nothing on the Zen 5 that the kernels were written
// on. No test of results would notice, and no benchmark on the wrong machine.
package vector

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const module = "github.com/sliceproof/sliceproof/"

type instruction struct {
	function, op, operands string
	next                   uint64
}

// A program is some instructions, by address.
type program map[uint64]instruction

var (
	heading = regexp.MustCompile(`^[0-9a-f]+ <(.*)>:$`)
	line    = regexp.MustCompile(`^ *([0-9a-f]+):\t(\S+) *(.*)$`)
	// These never return, or only to start the function again.
	exits = regexp.MustCompile(`<runtime\.(panic|gopanic|goPanic|morestack|throw)`)
	// These are called only while the collector is running.
	rare = regexp.MustCompile(`<runtime\.(gcWriteBarrier|wbMove|wbZero)`)
)

// parse reads the output of objdump, and returns where each function starts.
func parse(listing string) (p program, entries []uint64) {
	p = program{}
	var function string
	var last uint64
	for text := range strings.SplitSeq(listing, "\n") {
		if m := heading.FindStringSubmatch(text); m != nil {
			function, last = m[1], 0
		} else if m := line.FindStringSubmatch(text); m != nil {
			at, _ := strconv.ParseUint(m[1], 16, 64)
			if before, ok := p[last]; ok {
				before.next = at
				p[last] = before
			} else {
				entries = append(entries, at)
			}
			p[at], last = instruction{function, m[2], m[3], 0}, at
		}
	}
	return p, entries
}

// A place is an instruction, and whether the upper halves may be in use on reaching it.
type place struct {
	at    uint64
	dirty bool
}

// A walker follows every path through a program.
type walker struct {
	program
	returnsDirty map[place]bool  // by a function's entry
	faults       map[string]bool // by function and instruction
}

// walk says whether a function may return with the upper halves in use.
func (w *walker) walk(entry place) bool {
	if dirty, ok := w.returnsDirty[entry]; ok {
		return dirty
	}
	w.returnsDirty[entry] = entry.dirty // what a call of itself is taken to do
	seen, result := map[place]bool{}, false
	for todo := []place{entry}; len(todo) > 0; {
		p := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		i, ok := w.program[p.at]
		if !ok || seen[p] {
			continue
		}
		seen[p] = true
		address, _, _ := strings.Cut(i.operands, " ")
		target, _ := strconv.ParseUint(address, 16, 64)
		_, known := w.program[target]
		fault := func() {
			w.faults[fmt.Sprint(strings.TrimPrefix(i.function, module), ": ", i.op, " ", i.operands)] = true
		}
		switch {
		case i.op == "ret":
			result = result || p.dirty
			continue
		case i.op == "int3" || i.op == "ud2" || i.op == "call" && exits.MatchString(i.operands):
			continue
		case i.op == "call" && known:
			p.dirty = w.walk(place{target, p.dirty})
		case i.op == "call" && p.dirty && !rare.MatchString(i.operands): // into code that we can't see
			fault()
		case i.op[0] == 'j':
			if todo = append(todo, place{target, p.dirty}); i.op == "jmp" {
				continue
			}
		case i.op == "vzeroupper":
			p.dirty = false
		case strings.Contains(i.operands, "%ymm") || strings.Contains(i.operands, "%zmm"):
			p.dirty = true
		case p.dirty && i.op[0] != 'v' && strings.Contains(i.operands, "%xmm"):
			fault()
		}
		todo = append(todo, place{i.next, p.dirty})
	}
	w.returnsDirty[entry] = result
	return result
}

// faults lists what may run with the upper halves in use, and must not. A function that
// the listing never calls by name could return to anything, and so must clear them.
func faults(listing string) []string {
	p, entries := parse(listing)
	w := walker{p, map[place]bool{}, map[string]bool{}}
	for _, at := range entries {
		if w.walk(place{at, false}) && !strings.Contains(listing, fmt.Sprintf("call   %x <", at)) {
			w.faults[strings.TrimPrefix(p[at].function, module)+": ret"] = true
		}
	}
	return slices.Sorted(maps.Keys(w.faults))
}

func TestNoLegacySSEWhileTheUpperHalvesAreInUse(t *testing.T) {
	if formats, err := exec.Command("objdump", "-i").Output(); err != nil || !strings.Contains(string(formats), "elf64-x86-64") {
		t.Skip("needs GNU objdump for x86-64; Go's own can't read AVX")
	}
	// go test runs a test again only if something that it looked at has changed.
	sources, _ := filepath.Glob("../../internal/zk/*/*.go")
	more, _ := filepath.Glob("../../internal/ml/model/*.go")
	for _, file := range append(sources, more...) {
		if _, err := os.Stat(file); err != nil {
			t.Fatal(err)
		}
	}
	// This binary has every kernel, and is a fraction of the size of the command's.
	binary := filepath.Join(t.TempDir(), "proof.test")
	build := exec.Command("go", "test", "-c", "-o", binary, module+"internal/proof")
	build.Env = append(os.Environ(), "GOEXPERIMENT=simd", "GOOS=linux", "GOARCH=amd64", "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	out, err := exec.Command("objdump", "-d", "--no-show-raw-insn", binary).Output()
	if err != nil {
		t.Fatal(err)
	}
	var listing strings.Builder
	for function := range strings.SplitSeq(string(out), "\n\n") {
		if first, _, _ := strings.Cut(function, "\n"); strings.Contains(first, "<"+module) {
			listing.WriteString(function + "\n")
		}
	}
	if !strings.Contains(listing.String(), "vfmadd213pd") {
		t.Fatal("the listing lacks the hash's kernels")
	}
	for _, fault := range faults(listing.String()) {
		t.Error(fault)
	}
}

func TestTheWalkerFindsFaults(t *testing.T) {
	const wide, legacy = "vpaddd %ymm0,%ymm0,%ymm0", "movq   %rax,%xmm1"
	for _, c := range []struct {
		f, g []string // at 10 and at 20
		want int
	}{
		{f: []string{legacy, wide, "vzeroupper", legacy, "ret"}},
		{f: []string{wide, legacy, "vzeroupper", "ret"}, want: 1},
		{f: []string{legacy, wide, "jne    10 <f>", "vzeroupper", "ret"}, want: 1},
		{f: []string{wide, "ret"}, want: 1},
		{f: []string{wide, "call   99 <runtime.memmove>", "vzeroupper", "ret"}, want: 1},
		{f: []string{"call   20 <g>", "vzeroupper", legacy, "ret"}, g: []string{wide, "ret"}},
		{f: []string{"call   20 <g>", legacy, "vzeroupper", "ret"}, g: []string{wide, "ret"}, want: 1},
		{f: []string{wide, "call   20 <g>", "vzeroupper", "ret"}, g: []string{legacy, "ret"}, want: 1},
	} {
		var listing string
		for n, body := range [][]string{c.f, c.g} {
			listing += fmt.Sprintf("%d0 <%c>:\n", n+1, 'f'+n)
			for i, text := range body {
				listing += fmt.Sprintf("  %d%d:\t%s\n", n+1, i, text)
			}
		}
		if got := faults(listing); len(got) != c.want {
			t.Errorf("found %q in\n%s", got, listing)
		}
	}
}
