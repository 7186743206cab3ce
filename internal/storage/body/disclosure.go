package body

import (
	"errors"

	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// A Disclosure lets an auditor read one segment, and nothing else. It is sent in CBOR.
type Disclosure struct {
	Segment []byte
	// Keys are those of its sections, by tenant. Each is a hash of the segment's seed, and so opens no other.
	Keys    map[string]keyring.Key
	Expired bool
	// ErasedRow, unless it is empty, says why a twin does not come as its original.
	ErasedRow ErasedRow `cbor:",omitempty"`
	// Lost says that the segment has been given up. Segment then has only its header.
	Lost bool `cbor:",omitempty"`
	// Notices are the numbers of the segments that say why the body or any key is missing.
	Notices []uint64
}

// Disclose gives a twin's original in its place while it can, since only a holder of the ring could tie the two together.
func Disclose(s *store.Segment, ring *keyring.Ring) (*Disclosure, error) {
	b, err := Open(s, ring)
	if err != nil {
		return nil, err
	}
	d := &Disclosure{Keys: map[string]keyring.Key{}}
	if s.Twin() {
		if original, err := b.Original(ring); err == nil {
			s = original
		} else if errors.As(err, &d.ErasedRow) {
			d.Notices = append(d.Notices, ring.Record().Notices[string(d.ErasedRow)])
		}
	}
	if d.Segment, _ = s.Encode(); s.Format1 {
		return d, nil
	}
	keys, notices := keysOf(s, ring), ring.Record().Notices
	for _, tenant := range b.Tenants {
		switch key, err := keys(tenant); {
		case errors.Is(err, store.ErrExpired):
			d.Expired = true
		case errors.Is(err, keyring.ErrErased):
			d.Notices = append(d.Notices, notices[tenant])
		case err != nil:
			return nil, err
		default:
			d.Keys[tenant] = key
		}
	}
	if d.Expired {
		d.Notices = append(d.Notices, notices[store.OfExpiry])
	}
	return d, nil
}

// Open takes the Segment once it has been parsed.
func (d *Disclosure) Open(s *store.Segment) (*Body, error) {
	return open(s, func(tenant string) (keyring.Key, error) {
		switch key, given := d.Keys[tenant]; {
		case given:
			return key, nil
		case d.Expired:
			return key, store.ErrExpired
		default:
			return key, keyring.ErrErased
		}
	})
}
