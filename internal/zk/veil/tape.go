// Package veil hides the extension elements of a proof from its verifier. It is a variant of VEIL
// (ePrint 2026/683), specified in docs/reference/protocol.md, section 7.2.
//
// The prover commits to random pads, and adds the next one to each element that it sends.
// The element under a pad is a secret. The unchanged verifier runs on a Tape, which can't
// check an assertion about secrets and so records it, as a polynomial that must be zero.
// Settling then reduces all of those to one linear claim about the pads, which the caller
// must check against their commitment.
//
// The package promises that this claim implies every assertion, and that no element which it sends
// reveals a secret. It imports those of zk up to sumcheck.
package veil

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/transcript"
)

// MaxAssertions bounds the assertions of one tape. The security level charges for so many.
const MaxAssertions = 1 << 10

// A Tape is the machine.Backend that computes with secrets. A wire that depends on one is
// negative, and the complement of its node's index. Other wires are the public machine's.
//
// A verifier may add such wires, scale them by public ones, invert a secret, and multiply
// up to three secrets. It panics if it does anything else with them, whatever the proof.
type Tape struct {
	machine.Backend
	public *machine.Machine

	nodes      []node
	padded     []machine.Wire // the extension element that was sent for each secret, by its number
	inverses   []machine.Wire // secrets that the prover has yet to send
	assertions []machine.Wire // each must be zero
	settled    bool
}

type kind uint8

const (
	secret  kind = iota // the secret with that number; an inverse has the wire that it inverts in a
	product             // a·b, where each is a secret or a product
	affine              // k·a·b + c, where b is public
)

type node struct {
	kind    kind
	number  int
	k       field.Elem
	a, b, c machine.Wire
}

// Start makes every extension element that t reads from now on a secret (protocol.md, section 7.2).
func Start(t *transcript.Verifier) *Tape {
	tape := &Tape{Backend: t.Backend, public: t.Machine}
	t.Machine = machine.New(tape)
	t.Unpad(tape.unpad)
	return tape
}

func hidden(w machine.Wire) bool { return w < 0 }

func (tape *Tape) add(n node) machine.Wire {
	if tape.settled {
		panic("veil: a secret is used after settling, when nothing can check it")
	}
	tape.nodes = append(tape.nodes, n)
	return ^machine.Wire(len(tape.nodes) - 1)
}

// unpad returns the secret under a padded extension element.
func (tape *Tape) unpad(ext machine.Wire) machine.Wire {
	return tape.add(node{kind: secret, number: tape.number(ext)})
}

// number counts a padded extension element as the next secret's.
func (tape *Tape) number(ext machine.Wire) int {
	tape.padded = append(tape.padded, ext)
	return len(tape.padded) - 1
}

// Gate implements machine.Backend.
func (tape *Tape) Gate(k field.Ext, a, b, c machine.Wire) machine.Wire {
	if !hidden(a) && !hidden(b) {
		if !hidden(c) {
			return tape.Backend.Gate(k, a, b, c)
		}
		term := tape.Backend.Gate(k, a, b, machine.Zero)
		return tape.add(node{kind: affine, k: field.One, a: c, b: machine.One, c: term})
	}
	if k != (field.Ext{k[0], k[0], k[0], k[0]}) {
		panic("veil: a gate on a secret must treat its limbs alike, to be linear over the extension field")
	}
	if !hidden(a) {
		a, b = b, a
	}
	if hidden(b) {
		a, b = tape.add(node{kind: product, a: a, b: b}), machine.One
		if k[0] == field.One && c == machine.Zero {
			return a
		}
	}
	return tape.add(node{kind: affine, k: k[0], a: a, b: b, c: c})
}

// Hint implements machine.Backend.
func (tape *Tape) Hint(h machine.Hint, a machine.Wire) machine.Wire {
	if !hidden(a) {
		return tape.Backend.Hint(h, a)
	}
	if h != machine.Inverse || tape.nodes[^a].kind != secret {
		panic("veil: the only hint about secrets is the inverse of one")
	}
	inverse := tape.add(node{kind: secret, a: a})
	tape.inverses = append(tape.inverses, inverse)
	return inverse
}

// AssertEqual implements machine.Backend. Assertions about secrets fail together, in the
// claim about the pads, so their reasons are lost.
func (tape *Tape) AssertEqual(a, b machine.Wire, reason error) {
	if !hidden(a) && !hidden(b) {
		tape.Backend.AssertEqual(a, b, reason)
		return
	}
	minus := field.One.Neg()
	tape.assertions = append(tape.assertions, tape.Gate(field.Ext{minus, minus, minus, minus}, b, machine.One, a))
}

// factors lists the numbers of the secrets whose product w is, in ascending order.
func (tape *Tape) factors(w machine.Wire) []int {
	n := tape.nodes[^w]
	if n.kind == secret {
		return []int{n.number}
	}
	if n.kind == product {
		all := append(tape.factors(n.a), tape.factors(n.b)...)
		if len(all) <= 3 {
			slices.Sort(all)
			return all
		}
	}
	panic("veil: a product must be of two or three secrets")
}

// A term is a public coefficient times some secrets.
type term struct {
	coef    machine.Wire
	factors []int
}

// expand writes a wire as a constant and a sum of terms. It goes through the nodes
// backwards, passing each one's coefficient on to its operands.
func (tape *Tape) expand(w machine.Wire) (constant machine.Wire, terms []term) {
	m := tape.public
	coefs := make([]machine.Wire, len(tape.nodes)) // which are machine.Zero
	coefs[^w] = machine.One
	for i := ^w; i >= 0; i-- {
		n, coef := tape.nodes[i], coefs[i]
		if coef == machine.Zero {
			continue
		}
		if n.kind != affine {
			terms = append(terms, term{coef, tape.factors(^i)})
			continue
		}
		coefs[^n.a] = m.Gate(field.Ext{n.k, n.k, n.k, n.k}, coef, n.b, coefs[^n.a])
		if hidden(n.c) {
			coefs[^n.c] = m.Add(coef, coefs[^n.c])
		} else if n.c != machine.Zero {
			constant = m.MulAdd(coef, n.c, constant)
		}
	}
	return constant, terms
}
