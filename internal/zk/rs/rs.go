// Package rs is the Reed-Solomon encoder: it evaluates a polynomial on a
// multiplicative subgroup of KoalaBear, in bit-reversed order.
//
// It promises that encoding runs on one goroutine, is safe for concurrent use, and allocates only when
// it first meets a longer codeword. Of this project, the package imports only field and cpu.
package rs

import (
	"math/bits"

	"github.com/sliceproof/sliceproof/internal/zk/field"
)

// Encode sets codeword[i] = f(ω^bitreverse(i)), where message holds the
// coefficients of f, lowest first, and ω = field.RootOfUnity(log₂ len(codeword)).
// Both lengths are powers of two, and the codeword is no shorter than the
// message. They must not overlap.
func Encode(codeword, message []field.Elem) {
	n, k := len(codeword), len(message)
	if bits.OnesCount(uint(n)) != 1 || bits.OnesCount(uint(k)) != 1 || k > n || n > 1<<field.TwoAdicity {
		panic("rs: no code of these lengths")
	}
	// f is its own remainder modulo any polynomial of degree k, so the first
	// log(n/k) layers of butterflies would only copy it.
	twiddles := twiddlesFor(n)
	for block := range n / k {
		evaluate(codeword[block*k:][:k], message, block, twiddles)
	}
}

// EncodeWithTop is Encode for the polynomial message + X^len(message)·top. The top must be
// no longer than the message.
func EncodeWithTop(codeword, message, top []field.Elem) {
	n, k := len(codeword), len(message)
	twiddles := twiddlesFor(n)
	for block := range n / k {
		// On the block's points, X^k is the square of its twiddle.
		f, power := codeword[block*k:][:k], twiddles.words[block].Square()
		copy(f, message)
		for i, c := range top {
			f[i] = f[i].Add(c.Mul(power))
		}
		evaluate(f, f, block, twiddles)
	}
}

// evaluate sets values, which may be f, to what evaluatePlain makes of f.
func evaluate(values, f []field.Elem, block int, twiddles *table) {
	if !evaluateVector(values, f, block, twiddles) {
		copy(values, f)
		evaluatePlain(values, block, twiddles)
	}
}

// evaluatePlain turns f, a remainder modulo X^len(f) - w², where w is the
// twiddle of the block, into its values at the roots of that modulus. One layer of
// butterflies gives the remainders modulo X^half - w and X^half + w, which
// belong to blocks 2·block and 2·block + 1 of the next layer.
func evaluatePlain(f []field.Elem, block int, twiddles *table) {
	half := len(f) / 2
	if half == 0 {
		return
	}
	splitPlain(f, twiddles.words[block])
	if half > 1 {
		evaluatePlain(f[:half], 2*block, twiddles)
		evaluatePlain(f[half:], 2*block+1, twiddles)
	}
}

// splitPlain is one layer of butterflies.
func splitPlain(f []field.Elem, w field.Elem) {
	low, high := f[:len(f)/2], f[len(f)/2:][:len(f)/2]
	for i, x := range low {
		y := high[i].Mul(w)
		low[i], high[i] = x.Add(y), x.Sub(y)
	}
}
