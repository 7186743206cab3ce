package intake

import (
	"context"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// A salting is the gateways' salt for a request that came with none, and is zero for any other. A known ID may have been accepted with or without it.
type salting struct {
	salt   []byte
	salted store.Digest // its fingerprint with that
	add    bool         // whether a new request gets the salt
}

// SaltKey returns the key from which every gateway derives the same salt for a tenant's ID, for as long as the tenant exists.
func (in *Intake) SaltKey(ctx context.Context, tenant string) ([32]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, limit.StoreTime)
	defer cancel()
	return in.SaltKeys.SaltKey(ctx, tenant)
}

func (in *Intake) saltingOf(ctx context.Context, id store.Key, r *receipt.Request, ownSalts bool) (s salting, _ error) {
	if len(r.Salt) > 0 {
		return s, nil
	}
	key, err := in.SaltKey(ctx, id.Tenant)
	if err != nil || key == [32]byte{} {
		return s, err
	}
	s.salt, s.add = api.Salt(key, id.Tenant, id.ID), !ownSalts
	salted := *r
	salted.Salt = s.salt
	s.salted = salted.Fingerprint()
	return s, nil
}

// salt gives s its salting, unless it has it. That must come before s is compared with a known request.
func (in *Intake) salt(ctx context.Context, s *Submission) (err error) {
	if s.salting.salt == nil && s.request != nil && len(s.request.Salt) == 0 {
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
