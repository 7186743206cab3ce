package intake

import (
	"context"
	"fmt"
	"time"

	"github.com/sliceproof/sliceproof/internal/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/gateway/rates"
	"github.com/sliceproof/sliceproof/internal/store"
)

// reserve returns a permit for each of a tenant's n requests and takes their places in its rate, or else does neither for any.
func (in *Intake) reserve(ctx context.Context, tenant string, model store.Digest, n int) (_ []Permit, _ rates.Ticket, err error) {
	rate := in.Limits(tenant).Rate
	if rate > 0 && n > rate {
		return nil, 0, problem.New(problem.TooLarge,
			"inputs: %d new rows, and your limit is %d new requests a second", n, rate)
	}
	var permits []Permit
	defer func() {
		if err != nil {
			for _, permit := range permits {
				permit.Refund()
			}
		}
	}()
	for range n {
		permit, retryAfter := in.Admit(ctx, tenant, model)
		if permit == nil {
			what := "it could not"
			if len(permits) > 0 {
				what = fmt.Sprintf("only %d of its %d rows could", len(permits), n)
			}
			return nil, 0, problem.Busy(fmt.Sprintf("%s be proved within the deadline of %v", what, in.Deadline), retryAfter)
		}
		permits = append(permits, permit)
	}
	ticket, ok := in.Rates.Take(ctx, tenant, rate, n)
	if !ok {
		return nil, 0, problem.Busy(fmt.Sprintf("your limit is %d new requests a second", rate), time.Second)
	}
	return permits, ticket, nil
}

// giveBack undoes reserve for the requests that were not recorded.
func (in *Intake) giveBack(ctx context.Context, tenant string, ticket rates.Ticket, unused []Permit) {
	for _, permit := range unused {
		permit.Refund()
	}
	if len(unused) > 0 {
		in.Rates.Refund(ctx, tenant, ticket, in.Limits(tenant).Rate, len(unused))
	}
}
