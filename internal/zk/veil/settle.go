package veil

import (
	"maps"
	"slices"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/internal/zk/sumcheck"
	"github.com/sliceproof/sliceproof/internal/zk/transcript"
)

// Settling takes three steps.
//
//  1. The prover sends more secrets: the inverses, two random ones, and the product of each
//     pair. The pairs are those that lower the terms of degree three to degree two, and the
//     two random secrets.
//  2. A challenge combines the assertions into one quadratic polynomial of the secrets s. It is
//     c + Σ s[i]·y[i], where y[i] is the coefficient of s[i], plus those of each s[i]·s[j] with
//     j ≤ i, times s[j].
//  3. A sum-check, whose own messages are padded, reduces that sum to the extensions of s and y at
//     a point. Those are sent in the clear, and the random secrets make them uniform. What is
//     left to check is linear in the secrets, and so in the pads.
//
// All of it depends only on the assertions as polynomials, and not on the order of the
// verifier's arithmetic. So a second verifier can be written from the equations alone.

// A Claim is that Σ Weights[i]·pad[i] is Value.
type Claim struct {
	Weights []machine.Wire
	Value   machine.Wire
}

// Settle returns a claim that implies every assertion about secrets (protocol.md, section 7.2). From
// then on, t reads extension elements in the clear.
func (tape *Tape) Settle(t *transcript.Verifier) Claim {
	return tape.reduce(t, tape.combine(t))
}

// A Prover is the prover's side of a tape. It runs the verifier over its own proof, to learn
// what is asserted of the secrets.
type Prover struct {
	Transcript *transcript.Prover
	// Verifier runs on Follower. It has read all that Transcript has sent, with Tape.
	Follower *transcript.Follower
	Verifier *transcript.Verifier
	Tape     *Tape

	Pads []field.Ext
	// Dummies are the two random secrets.
	Dummies [2]field.Ext
}

// sendEnds is a variable so that tests can cheat.
var sendEnds = func(t *transcript.Prover, s, y field.Ext) { t.SendClear(s, y) }

// Settle writes what Tape.Settle reads, and returns the weights of the pads.
func (p Prover) Settle() []field.Ext {
	t, tape := p.Transcript, p.Tape
	secrets := p.secrets()
	for _, w := range tape.inverses {
		secrets = append(secrets, secrets[tape.factors(tape.nodes[^w].a)[0]].Inv())
	}
	secrets = append(secrets, p.Dummies[:]...)
	for _, pair := range tape.pairs() {
		secrets = append(secrets, secrets[pair[0]].Mul(secrets[pair[1]]))
	}
	t.Send(secrets[len(tape.padded):]...)

	t.Challenge()
	f := tape.combine(p.Verifier)
	secrets = p.secrets()
	y := make([]field.Ext, len(secrets))
	for _, term := range f.terms {
		value := p.Follower.Values[term.coef]
		i, others := term.split()
		for _, j := range others {
			value = value.Mul(secrets[j])
		}
		y[i] = y[i].Add(value)
	}

	vars := poly.Vars(len(secrets))
	product := []sumcheck.Product{{A: poly.Vec(secrets, vars), B: poly.Vec(y, vars)}}
	sumcheck.ProveProducts(t, product, vars, 0)
	sendEnds(t, product[0].A.At(0), product[0].B.At(0))
	t.Challenge()
	t.Pad(nil)

	var weights []field.Ext
	for _, w := range tape.reduce(p.Verifier, f).Weights {
		weights = append(weights, p.Follower.Values[w])
	}
	return weights
}

// secrets takes the pads off the extension elements that the verifier has read so far.
func (p Prover) secrets() []field.Ext {
	secrets := make([]field.Ext, len(p.Tape.padded))
	for i, ext := range p.Tape.padded {
		secrets[i] = p.Follower.Values[ext].Sub(p.Pads[i])
	}
	return secrets
}

// A pair is the numbers of two secrets, the lower first.
type pair [2]int

// pairs numbers the inverses, which are sent next, and lists in ascending order the first
// two factors of every product of three, and last the two random secrets.
func (tape *Tape) pairs() []pair {
	for i, w := range tape.inverses {
		tape.nodes[^w].number = len(tape.padded) + i
	}
	dummy := len(tape.padded) + len(tape.inverses)
	set := map[pair]bool{{dummy, dummy + 1}: true}
	for i, n := range tape.nodes {
		if n.kind != product {
			continue
		}
		if factors := tape.factors(^machine.Wire(i)); len(factors) == 3 {
			set[pair(factors[:2])] = true
		}
	}
	return slices.SortedFunc(maps.Keys(set), func(a, b pair) int { return slices.Compare(a[:], b[:]) })
}

// A form is a polynomial of the secrets whose terms have one factor or two.
type form struct {
	constant machine.Wire
	terms    []term
}

// split returns the i for which the term is part of s[i]·y[i], and its other factor if it has one.
func (t term) split() (i int, others []int) {
	last := len(t.factors) - 1
	return t.factors[last], t.factors[:last]
}

// combine reads the further secrets, and makes one quadratic polynomial of all the assertions
// (protocol.md, section 7.2, settling steps 1 to 3).
func (tape *Tape) combine(t *transcript.Verifier) form {
	pairs := tape.pairs()
	for _, ext := range t.ReadClear(len(tape.inverses) + 2) {
		tape.number(ext)
	}
	products := map[pair]int{}
	for _, p := range pairs {
		first, second := tape.add(node{number: p[0]}), tape.add(node{number: p[1]})
		products[p] = len(tape.padded)
		tape.AssertEqual(t.Mul(first, second), t.Read(1)[0], nil)
	}
	if len(tape.assertions) > MaxAssertions {
		panic("veil: more assertions than the security level charges for")
	}

	var f form
	f.constant, f.terms = tape.expand(t.Horner(tape.assertions, t.Challenge()))
	for i, term := range f.terms {
		if len(term.factors) == 3 {
			f.terms[i].factors = []int{term.factors[2], products[pair(term.factors[:2])]}
		}
	}
	return f
}

// reduce turns that polynomial into one linear claim about the pads, by a sum-check
// (protocol.md, section 7.2, settling steps 4 and 5).
func (tape *Tape) reduce(t *transcript.Verifier, f form) Claim {
	m, n := tape.public, len(tape.padded)
	r, rest := sumcheck.VerifyProducts(t, m.Sub(machine.Zero, f.constant), poly.Vars(n), 0)
	ends := t.ReadClear(2)
	mu := t.Challenge()

	// 0 = (s̃(r) - ends[0]) + μ·(ỹ(r) - ends[1]) + μ²·(rest - ends[0]·ends[1])
	eq := m.EqTable(r, n)
	weights := append(slices.Clone(eq), make([]machine.Wire, len(tape.padded)-n)...)
	constant, terms := tape.expand(t.Mul(t.SubMul(rest, ends[0], ends[1]), m.Mul(mu, mu)))
	constant = m.Sub(constant, m.MulAdd(mu, ends[1], ends[0]))
	for _, term := range terms {
		i, _ := term.split()
		weights[i] = m.Add(weights[i], term.coef)
	}
	for _, term := range f.terms {
		i, others := term.split()
		coef := m.Mul(m.Mul(mu, eq[i]), term.coef)
		if len(others) == 0 {
			constant = m.Add(constant, coef)
		} else {
			weights[others[0]] = m.Add(weights[others[0]], coef)
		}
	}

	tape.settled = true
	t.Machine = m
	t.Unpad(nil)
	// Each secret is its padded element less its pad.
	return Claim{weights, m.Add(constant, m.Dot(weights, tape.padded))}
}
