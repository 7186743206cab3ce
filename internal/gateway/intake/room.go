package intake

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/sliceproof/sliceproof/internal/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/store"
)

// reserve gives each of one tenant's submissions a permit and a place in its rate, or else gives none of them either.
func (in *Intake) reserve(ctx context.Context, model store.Digest, all ...*Submission) (err error) {
	tenant := all[0].header.Key.Tenant
	rate := in.Limits(tenant).Rate
	if rate > 0 && len(all) > rate {
		return problem.New(http.StatusRequestEntityTooLarge,
			"inputs: %d new rows, and your limit is %d new requests a second", len(all), rate)
	}
	var permits []Permit
	defer func() {
		for i, permit := range permits {
			if err != nil {
				permit.Refund()
			} else {
				all[i].permit, all[i].permitFor = permit, model
			}
		}
	}()
	for range all {
		permit, retryAfter := in.Admit(ctx, tenant, model)
		if permit == nil {
			what := "it could not"
			if len(permits) > 0 {
				what = fmt.Sprintf("only %d of its %d rows could", len(permits), len(all))
			}
			return problem.Busy(fmt.Sprintf("%s be proved within the deadline of %v", what, in.Deadline), retryAfter)
		}
		permits = append(permits, permit)
	}
	if !in.Rates.Take(ctx, tenant, rate, len(all)) {
		return problem.Busy(fmt.Sprintf("your limit is %d new requests a second", rate), time.Second)
	}
	return nil
}

// giveBack undoes reserve for those of one tenant's submissions that still have their permits.
func (in *Intake) giveBack(ctx context.Context, all ...*Submission) {
	unused := 0
	for _, s := range all {
		if s.permit != nil {
			s.permit.Refund()
			s.permit = nil
			unused++
		}
	}
	if tenant := all[0].header.Key.Tenant; unused > 0 {
		in.Rates.Refund(ctx, tenant, in.Limits(tenant).Rate, unused)
	}
}
