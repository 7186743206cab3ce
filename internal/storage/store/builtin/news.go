package builtin

import (
	"maps"

	"github.com/cespare/xxhash/v2"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// Hash returns the Sum of a whole confirmation. It adds up the entries' hashes, since sorting years of tokens would hold up the log.
func (c *Confirmation) Hash() (sum uint64) {
	var entry []byte
	for part, t := range []store.Tokens{c.Tokens, c.Pending} {
		add := func(kind byte, key, value string) {
			entry = append(append(append(append(entry[:0], byte(part), kind), key...), 0), value...)
			sum += xxhash.Sum64(entry)
		}
		add(0, "", "") // so that the sum of none is not zero
		for hash, record := range t.Issued {
			add(1, hash, record)
		}
		for revoked := range t.Revoked {
			add(2, revoked, "")
		}
		for key, limits := range t.Limits {
			add(3, key, string(codec.Marshal(limits)))
		}
	}
	return sum
}

// complete puts in the tokens that a reply has left out, and reports whether it is then whole.
func (c *Confirmation) complete(last *Confirmation) bool {
	if c.Sum == last.Sum {
		c.Tokens, c.Pending = last.Tokens, last.Pending
	} else if news := c.Tokens; c.OnlyNews {
		c.Tokens = store.Tokens{Issued: maps.Clone(last.Tokens.Issued), Revoked: maps.Clone(last.Tokens.Revoked), Limits: maps.Clone(last.Tokens.Limits)}
		c.Tokens.Merge(news)
		return c.Hash() == c.Sum // unless the store has lost some
	}
	return true
}
