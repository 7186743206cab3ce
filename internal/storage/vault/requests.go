package vault

// This file is the calls that accept, read and decide requests.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

func (v *Vault) Accept(ctx context.Context, r store.Request, version store.Version) (store.Status, error) {
	statuses, err := v.accept(ctx, []store.Request{r}, func(hidden []store.Request) ([]store.Status, error) {
		status, err := v.Store.Accept(ctx, hidden[0], version)
		return []store.Status{status}, err
	})
	if err != nil {
		return store.Status{}, err
	}
	return statuses[0], nil
}

func (v *Vault) AcceptAll(ctx context.Context, rs []store.Request, version store.Version) ([]store.Status, error) {
	return v.accept(ctx, rs, func(hidden []store.Request) ([]store.Status, error) { return v.Store.AcceptAll(ctx, hidden, version) })
}

type recording func([]store.Request) ([]store.Status, error)

func (v *Vault) accept(ctx context.Context, rs []store.Request, record recording) ([]store.Status, error) {
	return untilUnexpired(ctx, func() ([]store.Status, error) { return v.tryAccept(ctx, rs, record) })
}

func (v *Vault) tryAccept(ctx context.Context, rs []store.Request, record recording) ([]store.Status, error) {
	ring, err := v.Ring(ctx)
	if err != nil {
		return nil, err
	}
	// No ID is stored in the clear any more, so one that is absent now stays so.
	if ring == nil || ring.Record().PlainIDs {
		if old, err := readAll(ctx, rs, v.Store.Read); err != nil {
			return nil, err
		} else if slices.ContainsFunc(old, store.Status.Known) {
			return readAll(ctx, rs, v.Read)
		}
		if statuses, err := v.refuseForPlainRival(ctx, rs); statuses != nil || err != nil {
			return statuses, err
		}
	}
	if ring, err = v.WritingRing(ctx); err != nil {
		return nil, err
	}
	hidden, earliest := make([]store.Request, len(rs)), int64(math.MaxInt64)
	for i, r := range rs {
		key, err := keyOf(ring, r.Header.Key.Tenant)
		if err != nil {
			return nil, err
		}
		if hidden[i], err = key.hideRequest(r, v.inputPeriod(ring, r.Accepted)); err != nil {
			return nil, err
		}
		earliest = min(earliest, hidden[i].Period.Time)
	}
	statuses, err := record(hidden)
	if errors.Is(err, store.ErrSwitched) {
		if expired, err := v.Expired(ctx); err != nil || earliest < expired.Time {
			return nil, cmp.Or(err, store.ErrExpired)
		}
	}
	for i := 0; i < len(statuses) && err == nil; i++ {
		if statuses[i].Header == hidden[i].Header {
			statuses[i].Header, statuses[i].Generation = rs[i].Header, 0
			continue
		}
		fresh := statuses[i].Fresh
		statuses[i], err = v.showStatus(ctx, rs[i].Header.Key, statuses[i])
		statuses[i].Fresh = fresh && statuses[i].Header == rs[i].Header
	}
	return statuses, err
}

// refuseForPlainRival answers as the stores would if a request's Unless is known in the clear, since they look only for its hash.
// Otherwise it returns nothing.
func (v *Vault) refuseForPlainRival(ctx context.Context, rs []store.Request) ([]store.Status, error) {
	for _, r := range rs {
		if r.Unless == (store.Key{}) {
			continue
		}
		if rival, err := v.Store.Read(ctx, r.Unless); err != nil {
			return nil, err
		} else if !rival.Known() {
			continue
		}
		if statuses, err := readAll(ctx, rs, v.Read); err != nil || slices.ContainsFunc(statuses, store.Status.Known) {
			return statuses, err
		}
		return nil, store.ErrSwitched
	}
	return nil, nil
}

// readAll reads side by side, so that the stores' client makes few calls of it.
func readAll(ctx context.Context, rs []store.Request, read func(context.Context, store.Key) (store.Status, error)) ([]store.Status, error) {
	statuses := make([]store.Status, len(rs))
	var group errgroup.Group
	for i := range rs {
		group.Go(func() (err error) { statuses[i], err = read(ctx, rs[i].Header.Key); return err })
	}
	return statuses, group.Wait()
}

func (v *Vault) Read(ctx context.Context, key store.Key) (store.Status, error) {
	return untilUnexpired(ctx, func() (store.Status, error) { return v.tryRead(ctx, key) })
}

func (v *Vault) tryRead(ctx context.Context, key store.Key) (store.Status, error) {
	status, plain, err := v.readStored(ctx, key)
	if err != nil || plain && status.State == store.Open {
		return status, err
	}
	return v.showStatus(ctx, key, status)
}

// Places returns the State and the Segment of some of a tenant's requests, of which it reads so many at once. It reads no segment,
// so it also answers for an outcome that can't be read.
func (v *Vault) Places(ctx context.Context, tenant string, ids []string, atOnce int) (places []store.Status, err error) {
	expired := *v.expired.Load()
	if v.Retention > 0 {
		if expired, err = v.Expired(ctx); err != nil {
			return nil, err
		}
	}
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(atOnce)
	places = make([]store.Status, len(ids))
	for i, id := range ids {
		reading.Go(func() (err error) {
			places[i], err = untilUnexpired(ctx, func() (store.Status, error) {
				status, _, err := v.readStored(ctx, store.Key{Tenant: tenant, ID: id})
				if err == nil && status.State == store.Decided && status.Segment <= expired.Segment {
					err = store.ErrExpired
				}
				return store.Status{State: status.State, Segment: status.Segment}, err
			})
			return err
		})
	}
	return places, reading.Wait()
}

// StoredKeys returns the keys under which the stores announce some of a tenant's requests or jobs. It returns nil if it can't tell,
// as while some may be stored in the clear. It makes no call.
func (v *Vault) StoredKeys(tenant string, ids []string) []store.Key {
	ring := v.known()
	if ring == nil || ring.Record().PlainIDs {
		return nil
	}
	own, err := keyOf(ring, tenant)
	if err != nil {
		return nil
	}
	keys := make([]store.Key, len(ids))
	for i, id := range ids {
		keys[i], _ = own.hash(store.Key{Tenant: tenant, ID: id})
	}
	return keys
}

// readStored returns what the stores say of a request, and whether they were asked for its ID in the clear.
func (v *Vault) readStored(ctx context.Context, key store.Key) (status store.Status, plain bool, _ error) {
	ring, err := v.readingRing(ctx)
	if err != nil {
		return status, false, err
	}
	if ring != nil {
		own, err := keyOf(ring, key.Tenant)
		if err != nil {
			return status, false, err
		}
		hashed, _ := own.hash(key)
		if status, err = v.Store.Read(ctx, hashed); err != nil || status.Known() || !ring.Record().PlainIDs {
			return status, false, err
		}
	}
	status, err = v.Store.Read(ctx, key)
	return status, true, err
}

// showStatus completes what the stores have said of a request.
func (v *Vault) showStatus(ctx context.Context, key store.Key, status store.Status) (store.Status, error) {
	switch status.State {
	case store.Open:
		own, err := v.keyIn(ctx, status.Generation, key.Tenant)
		if err == nil {
			status.Header, status.Generation = own.showHeader(status.Header, key, status.Generation), 0
		}
		return status, err
	case store.Decided:
		b, err := v.Bodies(ctx, key.Tenant, status.Segment)
		if err != nil {
			return store.Status{}, err
		}
		row, err := b.Find(key)
		if row == nil {
			return store.Status{}, fmt.Errorf("the outcome in segment %d: %w", status.Segment, cmp.Or(err, body.ErrMalformed))
		}
		return row.Status(status.Segment), nil
	}
	return status, nil
}

// Decide is Finish for a draft, in the lane of ctx. It returns about how many bytes it has stored.
func (v *Vault) Decide(ctx context.Context, d body.Draft, batches []string, now time.Time) (stored int, _ error) {
	ring, err := v.WritingRing(ctx)
	if err := cmp.Or(err, d.Check()); err != nil {
		return 0, err
	}
	incarnation, err := v.Incarnation(ctx)
	if err != nil {
		return 0, err
	}
	for latest, slack, dated := now, body.Slack, time.Now(); ; slack *= 2 {
		f, err := d.EncodeUntil(ring, now, latest.Add(slack))
		if err != nil {
			return 0, err
		}
		f.Batches, f.Incarnation = batches, incarnation
		if err = v.finishFresh(ctx, f); errors.Is(err, store.ErrStale) {
			now, dated = now.Add(time.Since(dated)), time.Now()
			latest = now
			continue
		} else if errors.Is(err, store.ErrSwitched) { // see store.ErrPeriod
			if latest, err = store.LogTime(ctx, v); err == nil {
				continue
			}
		}
		if err != nil {
			return 0, err
		}
		for _, section := range f.Sections {
			stored += len(section)
		}
		return stored + len(f.Payload) + len(f.Outcomes)*(hashedIDSize+len(store.Digest{})), nil
	}
}

// datesLast is how long after its date a segment of outcomes may be stored, unless the storage is slow.
const datesLast = 5 * time.Second

// finishFresh allows three times what the last call took, so that slow storage is not asked again and again.
// A large segment has a second more for each MiB.
func (v *Vault) finishFresh(ctx context.Context, f store.Finish) error {
	began := time.Now()
	if len(f.Notices)+len(f.Filed) == 0 { // which would be logged twice
		f.By = began.Add(max(datesLast, 3*time.Duration(v.lastFinish.Load())))
		for _, section := range f.Sections {
			f.By = f.By.Add(time.Duration(len(section)) * time.Second >> 20)
		}
	}
	_, err := v.Finish(ctx, f)
	v.lastFinish.Store(int64(time.Since(began)))
	return err
}

// Finish takes what body.Draft.Encode has made with the WritingRing.
func (v *Vault) Finish(ctx context.Context, f store.Finish) (uint64, error) {
	f.Outcomes = slices.Clone(f.Outcomes)
	for i, o := range f.Outcomes {
		if _, old := v.unhashed.Load(o.Header.Key); old && o.Line == 0 {
			continue
		}
		if err := v.Hide(ctx, &f.Outcomes[i]); err != nil {
			return 0, err
		}
	}
	return v.Store.Finish(ctx, f)
}

// Hide gives an outcome the header by which the stores know its request.
func (k *Keys) Hide(ctx context.Context, o *store.Outcome) error {
	key, err := k.keyIn(ctx, o.Generation, o.Header.Key.Tenant)
	if err == nil {
		o.Header, o.Generation = key.hideHeader(o.Header, o.Generation), 0
	}
	return err
}
