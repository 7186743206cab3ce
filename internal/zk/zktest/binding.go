package zktest

import (
	"fmt"
	"path"
	"runtime"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
)

// A Binding is what holds a prover to each extension element of a proof. It is found by watching
// a verifier's wires, and takes nothing on trust from package transcript.
type Binding struct {
	// Absorbed extension elements entered Fiat-Shamir. Opened ones are hashed into a digest that
	// is asserted equal to an absorbed or constant one. Loose ones are neither.
	Absorbed, Opened, Loose int
	// Known counts the verifier's own extension elements that entered Fiat-Shamir.
	Known int
	// Order lists, as the transcript has them, the functions that absorb extension elements and
	// those that first use its challenges. What repeats at once is listed once.
	Order []string
}

// Bind watches one run of a verifier.
func Bind(proof []field.Ext, verify func(*machine.Machine)) Binding {
	w := &watcher{
		Native: machine.NewNative(proof, 0),
		bound:  map[machine.Wire]bool{machine.Zero: true, machine.One: true, machine.Ones: true},
		reader: map[machine.Wire]string{}, step: map[machine.Wire]int{}, used: map[machine.Wire]bool{},
	}
	verify(machine.New(w))

	b := Binding{Known: w.known}
	for input := range w.reader {
		if w.bound[input] {
			b.Absorbed++
		}
	}
	w.spread()
	for input := range w.reader {
		if !w.bound[input] {
			b.Loose++
		}
	}
	b.Opened = len(w.reader) - b.Absorbed - b.Loose
	b.Order = collapse(slices.Concat(w.events...))
	return b
}

func (b Binding) String() string {
	return fmt.Sprintf("%d words known, %d absorbed, %d opened, %d loose\n\n%s\n", b.Known, b.Absorbed, b.Opened, b.Loose, strings.Join(b.Order, "\n"))
}

type watcher struct {
	*machine.Native
	bound  map[machine.Wire]bool   // constant, or absorbed
	reader map[machine.Wire]string // of each input
	step   map[machine.Wire]int    // of the transcript, for each extension element of its states
	used   map[machine.Wire]bool   // of those extension elements, as challenges
	events [][]string              // by step
	known  int

	hashes [][]machine.Wire // outside the transcript: the result, and then what was hashed
	equal  [][2]machine.Wire
}

func (w *watcher) Input() machine.Wire {
	input := w.Native.Input()
	w.reader[input] = caller()
	return input
}

func (w *watcher) Gate(k field.Ext, a, b, c machine.Wire) machine.Wire {
	for _, operand := range []machine.Wire{a, b, c} {
		if step, ok := w.step[operand]; ok && !w.used[operand] {
			w.events[step], w.used[operand] = append(w.events[step], "challenge  "+caller()), true
		}
	}
	out := w.Native.Gate(k, a, b, c)
	w.bound[out] = w.bound[a] && w.bound[b] && w.bound[c]
	return out
}

func (w *watcher) Compress(left, right machine.Digest, swap machine.Wire) machine.Digest {
	out := w.Native.Compress(left, right, swap)
	iv := w.Digest(left)
	if _, continues := w.step[left[0]]; !continues && iv != hash.IV(hash.Transcript, int(iv[1].Uint32())) {
		w.hashes = append(w.hashes, machine.Exts(out, left, right))
		return out
	}
	w.noteStep(out, right[:])
	return out
}

// noteStep notes that a transcript has taken some extension elements in.
func (w *watcher) noteStep(out machine.Digest, exts []machine.Wire) {
	var events []string
	for _, ext := range exts {
		if reader, ok := w.reader[ext]; ok {
			events = append(events, "absorb     "+reader)
		} else if ext != machine.Zero {
			events, w.known = append(events, "absorb     the key and the statement"), w.known+1
		}
		w.bound[ext] = true
	}
	w.step[out[0]], w.step[out[1]] = len(w.events), len(w.events)
	w.events = append(w.events, events)
}

func (w *watcher) Absorb(state machine.Digest, block machine.Block) machine.Digest {
	out := w.Native.Absorb(state, block)
	if _, continues := w.step[state[0]]; continues {
		w.noteStep(out, block[:])
	} else {
		w.hashes = append(w.hashes, append(machine.Exts(out, state), block[:]...))
	}
	return out
}

func (w *watcher) Outer(exts []machine.Wire, swap machine.Wire) machine.Digest {
	out := w.Native.Outer(exts, swap)
	w.hashes = append(w.hashes, append(machine.Exts(out), exts...))
	return out
}

func (w *watcher) AssertEqual(a, b machine.Wire, _ error) {
	w.equal = append(w.equal, [2]machine.Wire{a, b})
}

// spread binds what is equal to a bound wire, and what a bound digest is the hash of.
func (w *watcher) spread() {
	for again := true; again; {
		again = false
		bind := func(wires ...machine.Wire) {
			for _, wire := range wires {
				again, w.bound[wire] = again || !w.bound[wire], true
			}
		}
		for _, pair := range w.equal {
			if w.bound[pair[0]] || w.bound[pair[1]] {
				bind(pair[:]...)
			}
		}
		for _, h := range slices.Backward(w.hashes) {
			if w.bound[h[0]] && w.bound[h[1]] {
				bind(h[2:]...)
			}
		}
	}
}

// caller names the functions of the protocol that are running, outermost first.
func caller() string {
	var names []string
	pcs := make([]uintptr, 32)
	for frames, more := runtime.CallersFrames(pcs[:runtime.Callers(3, pcs)]), true; more; {
		var f runtime.Frame
		if f, more = frames.Next(); strings.HasSuffix(f.File, "_test.go") {
			break
		}
		parts := strings.Split(path.Base(f.Function), ".")
		pkg, name := parts[0], parts[len(parts)-1]
		if pkg == "transcript" && name == "Grind" || pkg != "transcript" && pkg != "machine" && !strings.HasPrefix(name, "func") {
			names = append(names, pkg+"."+name)
		}
	}
	slices.Reverse(names)
	return strings.Join(names, " > ")
}

// collapse drops every run of lines that repeats the run before it.
func collapse(lines []string) (short []string) {
	for _, line := range lines {
		short = append(short, line)
		for n := 1; 2*n <= len(short); n++ {
			if end := len(short); slices.Equal(short[end-n:], short[end-2*n:end-n]) {
				short = short[:end-n]
				break
			}
		}
	}
	return short
}
