package store

// A version is retired under one name at a time, and its weights are deleted with the last. It may be published again. So that a
// deletion which is held up can't take the new copy, each file of weights is named for the Serial that its upload began under.

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
)

// ErrInUse means that a version was not retired, since it is active or has open requests.
var ErrInUse = &rpc.Error{Code: "in-use", Message: "the version is in use"}

// A Life is what has become of one model since it was published. The zero value is that of one which was never retired.
type Life struct {
	// Serial counts the changes.
	Serial uint64
	// Retired are the names that can't activate it.
	Retired []string
	// The weights that were stored under a serial number below Floor are deleted.
	Floor uint64
}

// Gone reports whether the model has no weights.
func (l Life) Gone() bool { return l.Floor > 0 && l.Floor == l.Serial }

// IsRetired is also true of a name that has been given the model since its weights went.
func (l Life) IsRetired(name string) bool { return l.Gone() || slices.Contains(l.Retired, name) }

const weightsPrefix = ONNXFile + "-"

// WeightsFile names a piece of a model's weights.
func WeightsFile(hash Digest, serial uint64) string {
	return strings.TrimSuffix(fmt.Sprintf("%s%x-%d", weightsPrefix, hash, serial), "-0")
}

// Drops reports whether a file of the model is one to be deleted. That stays so for good.
func (l Life) Drops(file string) bool {
	serial, ofWeights := SerialOf(file)
	return ofWeights && serial < l.Floor
}

// SerialOf undoes WeightsFile.
func SerialOf(file string) (serial uint64, ofWeights bool) {
	piece, ofWeights := strings.CutPrefix(file, weightsPrefix)
	_, digits, _ := strings.Cut(piece, "-")
	serial, _ = strconv.ParseUint(digits, 10, 64)
	return serial, ofWeights
}

// NextLife returns the life in which a model is retired under a name, or is so no longer.
func (c *Catalog) NextLife(model Digest, name string, retired bool) Life {
	last, needed := c.Lives[model], false
	next := Life{Serial: last.Serial + 1, Floor: last.Floor}
	for _, other := range c.NamesOf(model) {
		if other == name && retired || other != name && last.IsRetired(other) {
			next.Retired = append(next.Retired, other)
		} else {
			needed = true
		}
	}
	if !needed {
		next.Floor = next.Serial
	}
	return next
}

// NamesOf lists those that a model has ever been published under.
func (c *Catalog) NamesOf(model Digest) (names []string) {
	for _, name := range slices.Sorted(maps.Keys(c.Published)) {
		if slices.Contains(c.Published[name], model) {
			names = append(names, name)
		}
	}
	return names
}

// A LifeChange gives a model its Next life.
type LifeChange struct {
	Model Digest
	Next  Life
	// A retirement also has the Name that it retires, and a Nonce that is the same in every attempt.
	Name, Nonce string `cbor:",omitempty"`
}

// ID is what a ledger records a retirement's refusal under, as it does a switch's.
func (c LifeChange) ID() Digest {
	return sha256.Sum256(fmt.Appendf(nil, "retire %q %x %q", c.Name, c.Model, c.Nonce))
}

// MustRecord reports whether a ledger must record the verdict of CheckLife. The version may yet be published, or its work may end,
// and a late copy of the retirement would then delete its weights.
func (c LifeChange) MustRecord(verdict error) bool {
	return c.Nonce != "" && (verdict == ErrInUse || verdict == ErrNotFound)
}

// CheckLife is how a ledger decides Models.ChangeLife. refused says that the ledger has recorded a refusal of this change. It needs at least
// the model's own open requests and jobs. Those of the erased tenants don't count, since they will never end.
func (c *Catalog) CheckLife(change LifeChange, refused bool, open []Header, jobs []JobStatus, erased ...string) (isNew bool, _ error) {
	model, next, last := change.Model, change.Next, c.Lives[change.Model]
	if change.Name != "" && !slices.Contains(c.Published[change.Name], model) {
		return false, ErrNotFound
	}
	if refused {
		return false, ErrInUse
	}
	if last.Serial == next.Serial && last.Floor == next.Floor && slices.Equal(last.Retired, next.Retired) {
		return false, nil
	}
	if next.Serial != last.Serial+1 || next.Floor < last.Floor {
		return false, ErrSwitched
	}
	for _, name := range c.NamesOf(model) {
		uses := func(k Key, m Digest, n string) bool {
			return m == model && n == name && !slices.Contains(erased, k.Tenant)
		}
		switch {
		case !next.IsRetired(name):
		case !slices.Contains(next.Retired, name): // it has been published meanwhile
			return false, ErrSwitched
		case slices.Contains(c.Active.Names(model), name),
			slices.ContainsFunc(open, func(h Header) bool { return uses(h.Key, h.Model, h.ModelName) }),
			slices.ContainsFunc(jobs, func(j JobStatus) bool { return uses(j.Key, j.Model, j.ModelName) }):
			return false, ErrInUse
		}
	}
	return true, nil
}

// AddLife is for whoever reads a catalog from a ledger.
func (c *Catalog) AddLife(model, record []byte) error {
	var l Life
	if err := codec.Unmarshal(record, &l); err != nil || len(model) != len(Digest{}) {
		return cmp.Or(err, error(ErrInvalid))
	}
	if c.Lives == nil {
		c.Lives = map[Digest]Life{}
	}
	c.Lives[Digest(model)] = l
	return nil
}
