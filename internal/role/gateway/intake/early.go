package intake

// Parsing and quantizing take most of a submission's time, and a refusal needs neither. So in a flood only a body's
// outline is read at first. A wrong guess at its model or class can answer busy, and can never accept anything.

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// An Outline is what a submission asks for, without its values.
type Outline struct {
	Model, Class string
	// ID is empty if the gateway is to choose one. An infer call may also take the IDs of so many Rows. Neither may be
	// a guess, since busy says that they are all free.
	ID   string
	Rows int
	// Crowded is as in a Submission.
	Crowded bool
}

// Glance returns the outline of a PUT.
func Glance(id string, body []byte) Outline {
	return Outline{ID: id, Model: stringAfter(body, `"model"`), Class: stringAfter(body, `"service_class"`)}
}

// stringAfter returns the string that follows a key in some JSON, without parsing that.
func stringAfter(json []byte, key string) string {
	_, rest, _ := bytes.Cut(json, []byte(key))
	_, rest, _ = bytes.Cut(rest[:min(len(rest), 256)], []byte(`"`))
	value, _, _ := bytes.Cut(rest, []byte(`"`))
	return string(value)
}

// RefuseEarly returns busy if the outline's IDs are new, and there is no room for even one such request of the least length.
// If it returns nil, the submission goes on as usual.
func (in *Intake) RefuseEarly(ctx context.Context, tenant string, o Outline) error {
	version := in.Catalog.Guess(o.Model, tenant)
	if version.Model == (store.Digest{}) || !in.Limits(tenant).Allow(o.Model) {
		return nil
	}
	ctx, cancel := in.patiently(ctx)
	defer cancel()
	refusal := errNoRoom
	if !o.Crowded {
		class, _ := service.Parse(o.Class)
		ask := service.Ask{Tenant: tenant, Model: version.Model, Class: class, Count: 1, Within: in.Within(class, version)}
		if card, err := in.Catalog.Card(ctx, version.Model); err == nil {
			ask.Length = card.Shortened(0)
		}
		room, err := in.reserve(ctx, ask)
		if err == nil {
			room.Settle(0)
		}
		if refusal, _ = errors.AsType[*problem.Problem](err); refusal == nil || refusal.Kind != problem.NoRoom {
			return nil
		}
	}
	var err error
	if key := (store.Key{Tenant: tenant, ID: o.ID}); o.ID != "" {
		err = EachRow(o.Rows+1, func(i int) error {
			if i == o.Rows {
				return in.requireNew(ctx, key)
			}
			return in.requireNew(ctx, rowKey(key, i))
		})
	}
	if errors.Is(err, errTaken) {
		return nil
	}
	err = cmp.Or(err, error(refusal))
	in.Observe(ctx, tenant, 1, store.Status{}, err)
	return err
}

var errTaken = errors.New("the ID is known")

func (in *Intake) requireNew(ctx context.Context, key store.Key) error {
	if _, released := in.Released(key); released {
		return errTaken
	}
	status, err := in.Stores.Read(ctx, key)
	if err == nil && status.Known() {
		return errTaken
	}
	return err
}
