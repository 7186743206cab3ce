package archive

// This file is the part of the index that answers store.Tallies.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"os"

	"github.com/cockroachdb/pebble/v2"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

func appendTenant(key []byte, tenant string) []byte {
	return append(binary.AppendUvarint(key, uint64(len(tenant))), tenant...)
}

// positionKey has no value. It says that a segment has outcomes of a tenant.
func positionKey(tenant string, p store.Position) []byte {
	key, _ := binary.Append(appendTenant([]byte("p"), tenant), binary.BigEndian, p) // its size is fixed
	return key
}

// usagePrefix begins the keys of a day's store.Usage, of one tenant or else of all.
func usagePrefix(day store.Day, tenant string) []byte {
	key := binary.BigEndian.AppendUint32([]byte("u"), uint32(day))
	if tenant == "" {
		return key
	}
	return appendTenant(key, tenant)
}

// countedKey has the number of the last segment that was counted. Release 0.1.0 counts none that it enters.
var countedKey = []byte("n")

// emptyUncounted deletes an index whose tallies lack a segment, for Advance to fill again.
func (a *Archive) emptyUncounted() error {
	defer os.RemoveAll(a.dir.join(oldIndex))
	var counted uint64
	if _, err := a.index.get(countedKey, &counted); err != nil || counted == a.progress.Head.Number {
		return nil // and Mend sees to an index that is damaged
	}
	return a.emptyIndex(oldIndex)
}

// count must be called only once for a segment.
func (x *index) count(batch *pebble.Batch, s store.Heading, e entries) error {
	for _, u := range e.Usage {
		key := append(append(usagePrefix(u.Day, u.Tenant), byte(u.Class)), u.ModelName...)
		var before store.Usage
		if _, err := x.get(key, &before); err != nil {
			return err
		}
		batch.Set(key, codec.Marshal(u.Plus(before)), nil)
		if !e.Expired {
			batch.Set(positionKey(u.Tenant, store.PositionAt(s.Time, s.Number)), nil, nil)
		}
	}
	return nil
}

// iterate gives f an iterator of an index that has at least so many segments, or returns ErrMissing.
func (a *Archive) iterate(segments uint64, f func(*pebble.Iterator) error) error {
	a.mu.RLock()
	defer a.mu.RUnlock()
	if a.index == nil || a.progress.Head.Number < segments {
		return ErrMissing
	}
	it, err := a.index.db.NewIter(nil)
	if err != nil {
		return err
	}
	return errors.Join(f(it), it.Close())
}

// Positions is that of store.Tallies, for a log that has at least so many segments.
func (a *Archive) Positions(segments uint64, tenant string, from store.Position, limit int) (positions []store.Position, _ error) {
	err := a.iterate(segments, func(it *pebble.Iterator) error {
		it.SetBounds(positionKey(tenant, from), positionKey(tenant, store.Position{Time: math.MaxInt64, Segment: math.MaxUint64}))
		for ok := it.First(); ok && len(positions) < limit; ok = it.Next() {
			var p store.Position
			binary.Decode(it.Key()[len(it.Key())-binary.Size(p):], binary.BigEndian, &p)
			positions = append(positions, p)
		}
		return it.Error()
	})
	return positions, err
}

// Usage is that of store.Tallies, for a log that has at least so many segments.
func (a *Archive) Usage(segments uint64, q store.UsageQuery) (counts []store.Usage, _ error) {
	err := a.iterate(segments, func(it *pebble.Iterator) error {
		it.SetBounds(usagePrefix(q.From, ""), usagePrefix(max(q.From, q.To+1), ""))
		for ok := it.First(); ok && len(counts) <= store.MaxUsage; {
			var u store.Usage
			if err := codec.Unmarshal(it.Value(), &u); err != nil {
				return err
			}
			switch own := usagePrefix(u.Day, q.Tenant); { // other tenants' rows are leapt over
			case bytes.HasPrefix(it.Key(), own):
				counts, ok = append(counts, u), it.Next()
			case bytes.Compare(it.Key(), own) < 0:
				ok = it.SeekGE(own)
			default:
				ok = it.SeekGE(usagePrefix(u.Day+1, q.Tenant))
			}
		}
		return it.Error()
	})
	store.SortUsage(counts)
	return counts, err
}
