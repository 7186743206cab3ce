package reference

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/sliceproof/sliceproof/internal/zk/seal"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// withTenant is the example receipt with another name in the place of its tenant.
func withTenant(name string) trial {
	prefixed := func(s string) []byte { return append(binary.LittleEndian.AppendUint32(nil, uint32(len(s))), s...) }
	c := example()
	c.receipt = bytes.Replace(c.receipt, prefixed(tenant), prefixed(name), 1)
	return c
}

// withCard changes the example receipt's card, and expects the commitment of the changed card.
func withCard(old, new string) trial {
	change := func(b []byte) []byte { return bytes.Replace(b, []byte(old), []byte(new), 1) }
	file := example().receipt
	card, _, _ := split(file)
	return trial{receipt: change(file), model: sha256.Sum256(change(card))}
}

// withPlace changes the example receipt's place, and puts some bytes after it.
func withPlace(change func(*receipt.Place), more []byte) trial {
	c := example()
	r := must(receipt.ParseUnverified(c.receipt))
	change(&r.Place)
	r.Proof = append(more, r.Proof...)
	c.receipt = r.Bytes()
	return c
}

// withFields adds fields to the example's request.
func withFields(fields string) trial {
	c := example()
	c.request = bytes.Replace(exampleRequest(), []byte("{"), []byte("{"+fields+","), 1)
	return c
}

// withInclusion gives the example a true inclusion file, and changes that.
func withInclusion(change func(*logproof.Inclusion)) trial {
	in := must(logproof.ParseInclusion(loggedExample().inclusion()))
	change(in)
	c := example()
	c.inclusion = in.Bytes()
	return c
}

// withSignature changes the bytes of the checkpoint's signature: a key's ID of 4 bytes, then R and S of 32 each.
func withSignature(change func([]byte) []byte) trial {
	return withInclusion(func(in *logproof.Inclusion) {
		at := bytes.LastIndexByte(in.Checkpoint, ' ') + 1
		signature := change(must(base64.StdEncoding.DecodeString(string(in.Checkpoint[at:]))))
		in.Checkpoint = append(base64.StdEncoding.AppendEncode(in.Checkpoint[:at], signature), '\n')
	})
}

// addGroupOrder gives a signature another S that satisfies the same equation.
func addGroupOrder(signature []byte) []byte {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	s := signature[36:]
	slices.Reverse(s)
	order.Add(order, new(big.Int).SetBytes(s)).FillBytes(s)
	slices.Reverse(s)
	return signature
}

// Each of these trials breaks one check alone, so it must be rejected for that check's reason. make mutate showed that
// the other tests miss these checks, mostly because a later check rejects their trials too.
func TestEachCheckGivesItsOwnReason(t *testing.T) {
	t.Parallel()
	commitment := fmt.Sprintf("%q", example().model)
	cutShort := example()
	cutShort.inclusion = bytes.TrimSpace(loggedExample().inclusion())
	for name, c := range map[string]struct {
		trial
		reason string
	}{
		"another ID":              {trial{receipt: example().receipt, model: example().model, id: "night/claim-0"}, "another ID"},
		"format 3":                {trial{receipt: flipped(example().receipt, len("sliceproof receipt\n")), model: example().model}, "no receipt of format"},
		"kind 0":                  {withPlace(func(p *receipt.Place) { *p = receipt.Place{} }, make([]byte, 40)), "kind is unknown"},
		"a kind past the table":   {withPlace(func(p *receipt.Place) { p.Kind = len(seal.Kinds()) + 1 }, nil), "kind is unknown"},
		"a place with a high bit": {withPlace(func(p *receipt.Place) { p.Index += 1 << len(p.Path) }, nil), "outside the stack"},
		"a card of format 1":      {withCard(`"format":2`, `"format":1`), "not the receipt's"},
		"an empty tenant":         {withTenant(""), "tenant is malformed"},
		"a tenant of 129 bytes":   {withTenant(strings.Repeat("a", 129)), "tenant is malformed"},
		"a tenant after a space":  {withTenant(" " + tenant), "tenant is malformed"},
		"another hash":            {withCard("w16-f8-p20", "w16-f8-p21"), "format is unknown"},
		"a null in another case":  {withFields(`"ID":null`), "in another case"},
		"257 commitments":         {withFields(`"commitments":[` + strings.Repeat(commitment+",", 256) + commitment + "]"), "or too many"},
		"another key's ID":        {withSignature(func(b []byte) []byte { return flipped(b, 0) }), "has not signed"},
		"a signature of 65 bytes": {withSignature(func(b []byte) []byte { return append(b, 0) }), "has not signed"},
		"a second spelling of S":  {withSignature(addGroupOrder), "has not signed"},
		"no last newline":         {cutShort, "the inclusion file is malformed"},
		"an index past the end":   {withInclusion(func(in *logproof.Inclusion) { in.Index++ }), "does not fit its tree"},
		"a hash below the leaf": {
			withInclusion(func(in *logproof.Inclusion) { in.Proof = slices.Insert(in.Proof, 0, tlog.Hash{}) }), "does not fit its tree",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if reason := c.agree(t); !strings.Contains(reason, c.reason) {
				t.Errorf("Python's reason is %q, and should have %q", reason, c.reason)
			}
		})
	}
}
