package archive

import (
	"bytes"

	"github.com/fxamacker/cbor/v2"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store"
)

// An encodedOutcome points into a store.Outcome as a segment has it. Shortcuts pass over
// many outcomes for each that they want, which through package cbor would be half their cost.
type encodedOutcome struct {
	key                       []byte // still in CBOR
	tenant, id, name, failure []byte
	digests                   [3][]byte
	row                       int
}

// A cutter takes items of CBOR from the front of some bytes. It fails on all but those expected.
type cutter struct {
	rest   []byte
	failed bool
}

// The major types of RFC 8949.
const cborUint, cborBytes, cborText, cborArray = 0, 2, 3, 4

func (c *cutter) take(n int) (taken []byte) {
	if c.failed = c.failed || n > len(c.rest); !c.failed {
		taken, c.rest = c.rest[:n], c.rest[n:]
	}
	return taken
}

// head returns an item's value or its length, which must be under 1<<31.
func (c *cutter) head(major byte) int {
	first := c.take(1)
	if c.failed = c.failed || first[0]>>5 != major || first[0]&31 > 26; c.failed {
		return 0
	}
	n := uint32(first[0] & 31)
	if n >= 24 {
		size := 1 << (n - 24)
		n = 0
		for _, b := range c.take(size) {
			n = n<<8 | uint32(b)
		}
	}
	if c.failed = c.failed || n >= 1<<31; c.failed {
		return 0
	}
	return int(n)
}

func (c *cutter) expect(major byte, n int) { c.failed = c.head(major) != n || c.failed }

func (c *cutter) text() []byte { return c.take(c.head(cborText)) }

// since returns what has been taken since rest was left.
func (c *cutter) since(rest []byte) []byte { return rest[:len(rest)-len(c.rest)] }

func (c *cutter) outcome() (o encodedOutcome) {
	c.expect(cborArray, 3)
	c.expect(cborArray, 5)
	key := c.rest
	c.expect(cborArray, 2)
	o.tenant, o.id = c.text(), c.text()
	o.key, o.name = c.since(key), c.text()
	for i := range o.digests {
		c.expect(cborBytes, len(store.Digest{}))
		o.digests[i] = c.take(len(store.Digest{}))
	}
	o.row, o.failure = c.head(cborUint), c.text()
	return o
}

// parse needs an outcome that was cut with no failure.
func (o *encodedOutcome) parse() store.Outcome {
	return store.Outcome{Row: o.row, Failure: string(o.failure), Header: store.Header{
		Key: store.Key{Tenant: string(o.tenant), ID: string(o.id)}, ModelName: string(o.name),
		Model: store.Digest(o.digests[0]), InputCommitment: store.Digest(o.digests[1]), Fingerprint: store.Digest(o.digests[2]),
	}}
}

// outcomesOf returns how many outcomes an encoded segment has, and the end of it, which holds them.
func outcomesOf(segment []byte) (count int, c cutter) {
	var s struct{ Outcomes cbor.RawMessage }
	c.failed = cluster.Unmarshal(segment, &s) != nil || !bytes.HasSuffix(segment, s.Outcomes)
	c.rest = s.Outcomes
	count = c.head(cborArray)
	return count, c
}
