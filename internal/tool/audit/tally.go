package audit

// This file looks at all the verified results together, whether they came from a folder or a log. It sorts them by their own IDs,
// which leave out any job's name. One pass then finds the IDs that recur, meets each result's claim, and writes the rows.

import (
	"context"
	"io"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/base/spill"
	"github.com/sliceproof/sliceproof/internal/tool/receiptdir"
	"github.com/sliceproof/sliceproof/receipt"
)

// A scored is a result that has been verified.
type scored struct {
	// ID is the claim's own, and job is empty for a lone request.
	receiptdir.Key
	job          string
	model, input receipt.Digest
	time         time.Time // is zero unless the log's key vouches for it
	marked       bool      // by its receipt
	values       record    // of the outputs
	// isSaidUnmarked says that some table of scores denies a mark, and that only the claim can show otherwise.
	isSaidUnmarked bool

	// candidates are the rows of claims that have its ID or number, and tied are those that it is of.
	candidates, tied []*claim
	// claim is the digest of the tied rows' values. inputMarked says that the model was not made for one of those values.
	claim       receipt.Digest
	inputMarked bool
}

// isNumbered reports whether the result's own ID is only its row's number, which says nothing of the same number in another job.
func (r *scored) isNumbered() bool { return r.tied != nil && r.tied[0].id == "" }

// newScored takes the ID as a receipt has it.
func newScored(tenant, id string) scored {
	job, own, isLine := strings.Cut(id, "/")
	if !isLine {
		job, own = "", id
	}
	return scored{Key: receiptdir.Key{Tenant: tenant, ID: own}, job: job}
}

func (r *scored) wholeID() string {
	if r.job == "" {
		return r.ID
	}
	return receipt.LineID(r.job, r.ID)
}

// A tally takes each verified result once. It must be closed.
type tally struct {
	Options
	// byOwnID has a record for each result and for each row of claims: the ID, whether it is a result, and then the rest.
	byOwnID spill.Sorter
	// cards has that of each result.
	cards map[receipt.Digest]*receipt.Card
	// wasSubmitted says that some result has an ID that submit may have numbered. Otherwise only prove can have numbered any.
	wasSubmitted bool
}

func newTally(o Options) *tally { return &tally{Options: o, cards: map[receipt.Digest]*receipt.Card{}} }

func (t *tally) close() { t.byOwnID.Close() }

// needsDetails is false if the results are only counted. Their names are then enough, and take far less room.
func (o Options) needsDetails() bool { return o.Rows != "" || o.Claims != nil }

// encode makes a result's record.
func (o Options) encode(r scored) record {
	series, id := "", r.ID
	if o.Claims != nil {
		series, id = splitDerived(r.ID)
	}
	name := make(record, 0, len(r.ID)+len(r.Tenant)+len(r.job)+5).name(id).flag(true).name(series).name(r.Tenant).name(r.job)
	if !o.needsDetails() {
		return name
	}
	details := name.digest(r.model).digest(r.input).flag(r.marked).flag(r.isSaidUnmarked).time(r.time)
	return append(details, r.values...)
}

func (o Options) decode(id string, from record) *scored {
	id = from.takeName() + id
	r := &scored{Key: receiptdir.Key{Tenant: from.takeName(), ID: id}, job: from.takeName()}
	if !o.needsDetails() {
		return r
	}
	r.model, r.input, r.marked, r.isSaidUnmarked, r.time = from.takeDigest(), from.takeDigest(), from.takeFlag(), from.takeFlag(), from.takeTime()
	r.values = from
	return r
}

// finish adds to the report what the results show together, and writes their rows.
func (t *tally) finish(ctx context.Context, report *Report) error {
	p := pass{tally: t, report: report}
	if t.Claims != nil {
		p.claims = newClaimCheck(t, report)
		defer p.claims.close()
		if err := p.claims.readTables(ctx); err != nil {
			return err
		}
	}
	if t.Rows == "" {
		return p.run(ctx)
	}
	err := durable.Replace(t.Rows, func(file io.Writer) error {
		p.rows = newRowWriter(file, report.Versions, t.cards, t.Claims != nil)
		if err := p.run(ctx); err != nil {
			return err
		}
		return p.rows.close()
	})
	if err == nil {
		report.Rows = t.Rows
	}
	return err
}

// A pass goes through the sorted records once.
type pass struct {
	*tally
	report *Report
	claims *claimCheck // or nil
	rows   *rowWriter  // or nil

	waiting []*scored      // for their claims to be checked side by side
	ended   [][]*claim     // the candidates of the IDs whose last results are among those
	last    receiptdir.Key // of the result before the waiting ones
	counted receiptdir.Key // the last repeat
}

func (p *pass) run(ctx context.Context) error {
	var id string
	var candidates []*claim
	hasResult := false
	endID := func() {
		if candidates != nil && hasResult {
			p.ended = append(p.ended, candidates)
		} else if candidates != nil {
			p.claims.countRows(candidates)
		}
	}
	for sorted, err := range p.byOwnID.Sorted() {
		if err != nil {
			return err
		}
		from := record(sorted)
		if next := from.takeName(); next != id {
			endID()
			id, candidates, hasResult = next, nil, false
		}
		if isResult := from.takeFlag(); !isResult {
			candidates = p.claims.add(candidates, takeClaim(from))
			continue
		}
		r := p.decode(id, from)
		r.candidates, hasResult = candidates, true
		if p.waiting = append(p.waiting, r); len(p.waiting) < window {
			continue
		}
		if err := p.flush(ctx); err != nil {
			return err
		}
	}
	endID()
	if err := p.flush(ctx); err != nil || p.claims == nil {
		return err
	}
	return p.claims.findRenamed()
}

func (p *pass) flush(ctx context.Context) error {
	if p.claims != nil {
		parallel.For(len(p.waiting), func(i int) { p.claims.match(p.waiting[i]) })
	}
	for _, r := range p.waiting {
		if p.claims != nil {
			p.claims.count(r)
		}
		if r.isNumbered() {
			continue
		}
		if r.Key == p.last && r.Key != p.counted {
			p.counted = r.Key
			p.report.repeated(r.Key)
		}
		p.last = r.Key
	}
	for _, candidates := range p.ended {
		p.claims.countRows(candidates)
	}
	results := p.waiting
	if p.waiting, p.ended = nil, nil; p.rows == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	return p.rows.write(results)
}
