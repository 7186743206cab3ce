package body

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// Slack is how far a segment's period is ahead of its time, at first. Others that are dated up to that much later may come before it.
const Slack = 900 * time.Millisecond

// Encode returns the Finish that stores the draft, for a vault. The caller adds its Batches and Incarnation.
func (d Draft) Encode(ring *keyring.Ring, now time.Time) (store.Finish, error) {
	return d.EncodeUntil(ring, now, now.Add(Slack))
}

// EncodeUntil is Encode for a segment that the log may date as late as some time. That is its period, so
// retention can destroy all keys from before any segment's time, and harm no later segment.
func (d Draft) EncodeUntil(ring *keyring.Ring, now, latest time.Time) (store.Finish, error) {
	f, p := store.Finish{Time: now, Notices: d.Notices, Expiry: d.Expiry, Period: ring.Period(latest)}, payload{}
	f.Period.Time = max(f.Period.Time, ring.Record().Disposal.Before)
	f.JobsAccepted = d.jobsAccepted()
	rand.Read(f.Seed[:])
	period, err := ring.Outcomes(f.Period)
	if err != nil {
		return f, err
	}
	trees := map[int]*receipt.Tree{}
	for i, m := range d.Members {
		trees[i], p.Seal = m.Batch.Tree(m.Card), m.Batch.Proof
		p.Batches = append(p.Batches, batch{m.Card.Commitment(), trees[i].Outline()})
	}
	if len(d.Members) > 0 {
		f.Seal = sha256.Sum256(p.Seal)
		if p.Thin = thin(trees[0], p.Seal); p.Thin != nil {
			p.Seal = nil
		}
	}
	byTenant := d.rows()
	for _, tenant := range slices.Sorted(maps.Keys(byTenant)) {
		key, err := sectionKey(ring, tenant, period, f.Seed)
		if err != nil {
			continue // the tenant has been erased, which must not hold up the others
		}
		s, nonces, job := section{Secrets: map[int][32]byte{}}, key.Derive(forNonces, nil), store.Key{}
		for i, r := range byTenant[tenant] {
			if r.nonce = logNonce(nonces, i); r.Failure == "" {
				s.Secrets[r.Batch] = r.secret
			}
			o, h := r.Outcome, r.Header
			o.Row, o.Leaf = 0, tlog.RecordHash(r.Record(trees[r.Batch]))
			if r.Line > 0 {
				if o.Header.Key = h.Key.Job(); o.Header.Key == job {
					h.Key.ID = h.Key.ID[len(job.ID):]
				}
				job = o.Header.Key
			}
			f.Outcomes = append(f.Outcomes, o)
			s.Rows = append(s.Rows, secretRow{
				ID: h.Key.ID, InputCommitment: h.InputCommitment, Fingerprint: h.Fingerprint, Batch: r.Batch, Slot: r.Row, Output: r.Output,
			})
		}
		f.Sections = append(f.Sections, key.Derive(forRows, nil).EncryptOnce(nil, codec.Marshal(s)))
	}
	f.Payload = codec.Marshal(p)
	return f, nil
}

func (d Draft) jobsAccepted() []time.Time {
	times := map[time.Time]bool{}
	add := func(r *store.Request) {
		if r.Line > 0 {
			times[r.Accepted] = true
		}
	}
	for _, m := range d.Members {
		for _, r := range m.Requests {
			add(r)
		}
	}
	for _, f := range d.Failures {
		add(f.Request)
	}
	return slices.Collect(maps.Keys(times))
}

// rows returns each tenant's, with its lone requests first. Like outcomes are together, which a segment stores in fewer bytes.
func (d Draft) rows() map[string][]*Row {
	byTenant := map[string][]*Row{}
	add := func(request *store.Request, r *Row) {
		r.Header, r.Line, r.Class, r.Generation = request.Header, request.Line, request.Class, request.Period.Generation
		byTenant[r.Header.Key.Tenant] = append(byTenant[r.Header.Key.Tenant], r)
	}
	for i, m := range d.Members {
		for slot, request := range m.Requests {
			secret := m.Batch.Secret(request.Header.Key.Tenant)
			add(request, &Row{Outcome: store.Outcome{Row: slot, Cost: m.Cost / time.Duration(len(m.Requests))}, Batch: i, Output: m.Batch.Entries[slot].Output, secret: secret})
		}
	}
	for _, f := range d.Failures {
		add(f.Request, &Row{Outcome: store.Outcome{Failure: f.Reason}})
	}
	job := func(r *Row) string {
		if r.Line == 0 {
			return ""
		}
		return r.Header.Key.Job().ID
	}
	for _, rows := range byTenant {
		slices.SortFunc(rows, func(a, b *Row) int {
			return cmp.Or(strings.Compare(job(a), job(b)), a.Batch-b.Batch, cmp.Compare(a.Class, b.Class), a.Line-b.Line, a.Row-b.Row)
		})
	}
	return byTenant
}
