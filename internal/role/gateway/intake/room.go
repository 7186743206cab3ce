package intake

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// Within is how soon a live or a standard request for the version is due.
func (in *Intake) Within(class service.Class, version store.Version) time.Duration {
	if class == service.Live {
		return cmp.Or(version.Target, in.Target)
	}
	return in.Deadline
}

// sooner leaves a sender 15% of an in-line target, for starting a process or for a long link. It shortens no other wait, since
// a tenant could otherwise put its own requests in line.
func (in *Intake) sooner(within time.Duration) time.Duration {
	if within <= service.InLineWait && within < in.Target {
		return within * 85 / 100
	}
	return within
}

// reserve gets a permit for some requests and takes their places in their tenant's rates, or else does none of that.
// Settling the permit gives all of it back.
func (in *Intake) reserve(ctx context.Context, ask service.Ask) (service.Permit, error) {
	// No tenant's name has a space, so this count is apart from that of all its requests.
	counted, rate := ask.Tenant+" live", 0
	if ask.Class == service.Live {
		rate = in.Limits(ask.Tenant).LiveRate
	}
	if rate > 0 && ask.Count > rate {
		return nil, problem.New(problem.TooLarge,
			"inputs: %d new rows, and your limit is %d live requests a second; send them as standard", ask.Count, rate)
	}
	ticket, ok := in.Rates.Take(ctx, counted, rate, ask.Count)
	if !ok {
		in.CountClass(ask.Class, 0, ask.Count)
		return nil, problem.Busy(fmt.Sprintf("your limit is %d live requests a second", rate), time.Second)
	}
	permit, err := in.reserveInAll(ctx, ask)
	if err != nil {
		in.CountClass(ask.Class, 0, ask.Count)
		in.Rates.Refund(ctx, counted, ticket, rate, ask.Count)
		return nil, err
	}
	return &room{Permit: permit, refund: func(recorded int) {
		in.CountClass(ask.Class, recorded, 0)
		in.Rates.Refund(ctx, counted, ticket, rate, ask.Count-recorded)
	}}, nil
}

// reserveInAll is the part of reserve that binds every class.
func (in *Intake) reserveInAll(ctx context.Context, ask service.Ask) (service.Permit, error) {
	rate := in.Limits(ask.Tenant).Rate
	if rate > 0 && ask.Count > rate && ask.Job == "" {
		return nil, problem.New(problem.TooLarge,
			"inputs: %d new rows, and your limit is %d new requests a second", ask.Count, rate)
	}
	permit, busy := in.Admit(ctx, ask)
	if permit == nil {
		what := "it could not"
		if busy.Fit > 0 {
			what = fmt.Sprintf("only %d of its %d rows could", busy.Fit, ask.Count)
		}
		when := fmt.Sprint("within the deadline of ", in.Deadline)
		switch {
		case ask.Class == service.Bulk:
			when = "by the job's deadline"
		case busy.TooSlow:
			when += ", even by itself: the version is too slow for the provers, so the operator must add some or lengthen the deadline"
		case ask.Job != "":
			when += "; a bulk job may take longer"
		}
		return nil, problem.Busy(what+" be proved "+when, busy.RetryAfter)
	}
	if ask.Job != "" {
		return in.paceJob(ctx, ask, rate, permit)
	}
	ticket, ok := in.Rates.Take(ctx, ask.Tenant, rate, ask.Count)
	if !ok {
		permit.Settle(0)
		return nil, problem.Busy(fmt.Sprintf("your limit is %d new requests a second", rate), time.Second)
	}
	return &room{Permit: permit, refund: func(recorded int) { in.Rates.Refund(ctx, ask.Tenant, ticket, rate, ask.Count-recorded) }}, nil
}

type room struct {
	service.Permit
	refund func(recorded int)
	once   sync.Once
}

func (r *room) Settle(recorded int) {
	r.once.Do(func() {
		r.Permit.Settle(recorded)
		r.refund(recorded)
	})
}
