package intake

import (
	"context"

	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// A salting is the gateways' salt for a request that came with none, and is zero for any other. A known ID may have been accepted with or without it.
type salting struct {
	salt   []byte
	salted store.Digest // its fingerprint with that
	add    bool         // whether a new request gets the salt
}

func (in *Intake) saltingOf(ctx context.Context, key store.Key, r *receipt.Request, ownSalts bool) (s salting, err error) {
	if ownSalts || len(r.Salt) > 0 {
		return s, nil
	}
	if s.salt, s.add, err = in.Salter.Salt(ctx, key.Tenant, key.ID); s.salt == nil {
		return salting{}, err
	}
	salted := *r
	salted.Salt = s.salt
	s.salted = salted.Fingerprint()
	return s, nil
}

// salt gives s its salting, unless it has it. That must come before s is compared with a known request.
func (in *Intake) salt(ctx context.Context, s *Submission) (err error) {
	if s.salting.salt == nil && s.request != nil {
		s.salting, err = in.saltingOf(ctx, s.header.Key, s.request, s.OwnSalts)
	}
	return err
}

// asNew returns the request as it is to be recorded.
func (s salting) asNew(r *receipt.Request) *receipt.Request {
	if s.add {
		r = new(*r)
		r.Salt = s.salt
	}
	return r
}

// AddedSalt returns the salt that the gateways gave s, which has the given status, or nil if they gave it none.
func (s *Submission) AddedSalt(status store.Status) []byte {
	if status.Header.Fingerprint == s.salting.salted {
		return s.salting.salt
	}
	return nil
}
