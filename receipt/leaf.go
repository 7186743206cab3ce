package receipt

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/zk/circuit"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
)

// A Claim is a request as it is proved.
type Claim struct {
	Codes []byte // of all inputs, port after port
	// Longest is 0, unless the model's requests vary in length. Then it counts the codes of the longest, and Codes has those of one
	// class of length.
	Longest int
	// Raw is the request's raw digest, which binds its salt and its values as they were
	// submitted. It also blinds the input commitment, so it must not outlive the codes.
	Raw Digest
	// Saturated is for whoever sent the request. No proof depends on it.
	Saturated Saturations
}

// Commitment is the input commitment.
func (c Claim) Commitment() Digest {
	return hash.Bytes(hash.Sum(c.iv(len(c.Codes)), c.exts(len(c.Codes))...))
}

// Commitments returns those of many claims of one model. It hashes them side by side, which is several times faster.
func Commitments(claims []Claim) []Digest {
	if len(claims) == 0 {
		return nil
	}
	sums, commitments := make([]hash.Digest, len(claims)), make([]Digest, len(claims))
	widest := slices.MaxFunc(claims, func(a, b Claim) int { return len(a.Codes) - len(b.Codes) })
	width := len(widest.Codes)
	if slices.ContainsFunc(claims, func(c Claim) bool { return c.Longest != widest.Longest || c.Longest == 0 && len(c.Codes) != width }) {
		panic("receipt: the claims are not of one model")
	}
	hash.SumEach(sums, widest.iv(width), func(i int) []field.Ext { return claims[i].exts(width) })
	for i, sum := range sums {
		commitments[i] = hash.Bytes(sum)
	}
	return commitments
}

// An Entry is what a batch's leaf says of one request.
type Entry struct {
	Tenant, ID      string
	InputCommitment Digest
	Output          []byte // the codes of all outputs, port after port
}

// Check returns an error if the entry's tenant, ID or input commitment is not well formed. The seal does not check
// these: no circuit sees the names, and several byte strings reduce to the same digest modulo p.
func (e Entry) Check() error {
	if _, err := hash.FromBytes(e.InputCommitment); err != nil {
		return fmt.Errorf("its input commitment: %w", err)
	}
	return cmp.Or(CheckTenant(e.Tenant), CheckResultID(e.ID))
}

// header digests the texts of a leaf, so that no circuit need handle them. The
// nonce keeps a neighbour, who sees the leaf's hash, from testing guesses.
func (e Entry) header(nonce [32]byte) hash.Digest {
	return hash.Text("request", nonce[:], []byte(e.Tenant), []byte(e.ID))
}

// paddingHeader is the header of a padding row, and can't equal a request's. Without a nonce all padding would
// have one leaf, and a path would show how full its batch was.
func paddingHeader(nonce [32]byte) hash.Digest { return hash.Text("padding", nonce[:]) }

func (e Entry) leaf(header hash.Digest) hash.Digest {
	return digestRow(hash.BatchLeaf, e.Output, header, hash.Reduce(e.InputCommitment))
}

// exts lists the extension elements that leaf hashes.
func (e Entry) exts(header hash.Digest) []field.Ext {
	return rowExts(e.Output, header, hash.Reduce(e.InputCommitment))
}

// digestRow hashes some digests, and then codes as a circuit is fed them.
func digestRow(domain hash.Domain, codes []byte, digests ...hash.Digest) hash.Digest {
	return hash.Sum(hash.IV(domain, len(codes)), rowExts(codes, digests...)...)
}

func rowExts(codes []byte, digests ...hash.Digest) []field.Ext {
	return append(hash.Exts(digests...), circuit.Pack(codes)...)
}
