package rs

import (
	"math/bits"
	"math/rand/v2"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/field"
)

func TestEncodeEvaluates(t *testing.T) {
	for logN := range 9 {
		for logK := range logN + 1 {
			message, codeword := make([]field.Elem, 1<<logK), make([]field.Elem, 1<<logN)
			for i := range message {
				message[i] = field.New(rand.Uint32())
			}
			Encode(codeword, message)
			for i, got := range codeword {
				x := field.RootOfUnity(logN).Exp(bits.Reverse64(uint64(i)) >> (64 - logN))
				var want field.Elem
				for j := range message {
					want = want.Mul(x).Add(message[len(message)-1-j])
				}
				if got != want {
					t.Fatalf("2^%d to 2^%d: position %d is %v, want %v", logK, logN, i, got, want)
				}
			}
		}
	}
}
