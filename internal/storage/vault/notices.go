package vault

// This file is the acts that are recorded in the log, and then destroy keys.

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/wallclock"
	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// announce appends a segment that has only notices.
func (v *Vault) announce(ctx context.Context, notices ...logproof.Notice) error {
	var d body.Draft
	for _, notice := range notices {
		d.Notices = append(d.Notices, notice.Record(keyring.NewKey()))
	}
	return v.decideNow(ctx, d)
}

// decideNow appends a draft that has no outcome. The log's times never go back, so a process with no clock that it can
// trust dates it as the segment before.
func (v *Vault) decideNow(ctx context.Context, d body.Draft) error {
	now, err := time.Time{}, wallclock.ErrClock
	if v.Clock != nil {
		now, err = v.Clock.Now(ctx)
	}
	if err != nil {
		now, err = store.LogTime(ctx, v)
	}
	if err == nil {
		_, err = v.Decide(ctx, d, nil, now)
	}
	return err
}

// ErrPlain means that what release 0.1.0 stored has not been encrypted yet, so that destroying keys would not delete it.
var ErrPlain = errors.New("the storage has requests of release 0.1.0 in the clear: run `sliceproof store migrate` first")

// CheckEncrypted returns ErrPlain, or else nil.
func (v *Vault) CheckEncrypted(ctx context.Context) error {
	ring, err := v.WritingRing(ctx)
	if err == nil && ring.Record().PlainIDs && ring.Record().Disposal.Converted == 0 {
		return ErrPlain
	}
	return err
}

// ErrOpen means that a tenant can't be erased yet.
var ErrOpen = errors.New("has open requests")

// Drain prepares for a tenant's erasure. It cancels its jobs, and returns ErrOpen unless it has nothing open.
func (v *Vault) Drain(ctx context.Context, tenant string) error {
	if err := v.CheckEncrypted(ctx); err != nil {
		return err
	}
	open, err := store.Listing(ctx, v)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(open.Accepted, func(r store.Request) bool { return r.Header.Key.Tenant == tenant }) {
		err = ErrOpen
	}
	for _, job := range cmp.Or(open.Jobs, &store.JobNews{}).Changed {
		if job.Key.Tenant == tenant {
			if _, err := v.CancelJob(ctx, job.Key, job.Accepted); err != nil {
				return err
			}
			err = ErrOpen
		}
	}
	return err
}

// Erase destroys a tenant's key. It says so in the log first, so that no erasure can pass for an omission.
// It may be repeated. Whatever the tenant still has open will get no outcome.
func (v *Vault) Erase(ctx context.Context, tenant string) error {
	if err := v.CheckEncrypted(ctx); err != nil {
		return err
	}
	if err := v.announce(ctx, logproof.Erasure{Tenant: tenant}); err != nil {
		return err
	}
	return v.destroy(ctx, tenant, func(ring *keyring.Ring) *keyring.Ring { return ring.WithoutTenant(tenant) })
}

// Expire says in the log that the segments up to one are older than the Retention. That frees their IDs.
func (v *Vault) Expire(ctx context.Context, last store.Position, now time.Time) error {
	if err := v.CheckEncrypted(ctx); err != nil {
		return err
	}
	notice := logproof.Expiry{Segment: last.Segment, Retention: v.Retention}.Record(keyring.NewKey())
	_, err := v.Decide(ctx, body.Draft{Notices: [][]byte{notice}, Expiry: last}, nil, now)
	return err
}

// DestroyPeriods destroys the keys of the outcomes before one time, and of the inputs before another.
func (v *Vault) DestroyPeriods(ctx context.Context, outcomes, inputs int64) error {
	return v.destroy(ctx, store.OfExpiry, func(ring *keyring.Ring) *keyring.Ring { return ring.WithoutPeriods(outcomes, inputs) })
}

// destroy takes keys from the ring, and notes there where the log last announced that. The ring may name a later
// segment, which a go-on has given up. So only a number that another process has noted meanwhile can stay.
func (v *Vault) destroy(ctx context.Context, subject string, without func(*keyring.Ring) *keyring.Ring) error {
	before, err := v.Keyring(ctx, store.Keyring{})
	if err != nil {
		return err
	}
	notice, err := v.lastNotice(ctx, subject)
	if err != nil {
		return err
	}
	return v.change(ctx, func(ring *keyring.Ring, master keyring.Key) store.Keyring {
		next, notices := without(ring).Wrap(master), map[string]uint64{}
		maps.Copy(notices, next.Notices)
		if next.Notices = notices; notices[subject] == before.Notices[subject] || notices[subject] < notice {
			notices[subject] = notice
		}
		return next
	})
}

// lastNotice searches back from the log's end, to which the notice has just been added.
func (v *Vault) lastNotice(ctx context.Context, subject string) (uint64, error) {
	if subject == store.OfExpiry {
		return v.lastExpiry(ctx)
	}
	return v.searchNotices(ctx, func(record []byte) bool { return announces(record, subject) })
}

// lastExpiry needs no body, and passes over a heading that is lost, so that no loss keeps a key from being destroyed.
func (v *Vault) lastExpiry(ctx context.Context) (uint64, error) {
	left, err := v.Head(ctx)
	for count := uint64(1); left > 0 && err == nil; {
		var headings []store.Heading
		count = min(count, left, store.MaxHeadings)
		if headings, err = v.Headings(ctx, left-count+1, int(count)); store.IsLoss(err) {
			if err = nil; count > 1 {
				count = 1
				continue
			}
		}
		for _, h := range slices.Backward(headings) {
			if h.Expiry.Segment > 0 {
				return h.Number, err
			}
		}
		left, count = left-count, 2*count
	}
	return 0, err
}

func announces(record []byte, tenant string) bool {
	erasure, isErasure := logproof.ParseNotice(record).(logproof.Erasure)
	return isErasure && erasure.Tenant == tenant
}

// searchNotices returns the last segment with some notice, or 0 if there is none. Its pages double, so damage far behind a recent notice is no obstacle.
func (v *Vault) searchNotices(ctx context.Context, isIt func(record []byte) bool) (uint64, error) {
	head, err := v.Head(ctx)
	for left := head; left > 0 && err == nil; {
		count := min(left, head-left+1, store.MaxHeadings)
		left -= count
		var headings []store.Heading
		headings, err = v.Headings(ctx, left+1, int(count))
		for _, h := range slices.Backward(headings) {
			if h.Seal != (store.Digest{}) {
				continue
			}
			if s, err := v.Segment(ctx, h.Number); err != nil || slices.ContainsFunc(s.Notices, isIt) {
				return h.Number, err
			}
		}
	}
	return 0, err
}
