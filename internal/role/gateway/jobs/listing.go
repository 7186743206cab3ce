package jobs

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/role/gateway/results"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// A cursor says that a listing goes on at a position, after so many of the tenant's rows there. It means the same at every gateway.
type cursor struct {
	Incarnation uint64
	store.Position
	Rows uint32
}

func (c cursor) String() string {
	data, _ := binary.Append(nil, binary.BigEndian, c) // its size is fixed
	return base64.RawURLEncoding.EncodeToString(data)
}

func parseCursor(text string) (c cursor, ok bool) {
	data, _ := base64.RawURLEncoding.DecodeString(text)
	_, err := binary.Decode(data, binary.BigEndian, &c)
	return c, err == nil && c.String() == text && c.Time >= 0 && c.Segment < 1<<62
}

var errOldCursor = problem.New(problem.RequestFailed,
	"after: the log has been restored since that cursor was given; list again from a time").WithCode("cursor_expired")

// pageTime is about how long a page is filled for. Each outcome may be in a segment of its own, with a seal to verify.
const pageTime = limit.StoreTime

// A page is one answer of a listing, while it is made.
type page struct {
	*answer
	at    cursor
	until time.Time // the end of the period, or zero
	most  int
	more  bool
}

// Requests sends a page of the tenant's outcomes, in the log's order. If there are none yet, it waits for the first.
func (h *Handler) Requests(c *call.Call) error {
	p, err := h.newPage(c)
	if err != nil {
		return err
	}
	closed, err := h.isClosed(c, p.until) // before the page is read, so that it has all of a period that is
	if err != nil {
		return err
	}
	p.Unsent, p.between = []byte(`{"data":[`), ","
	err = h.Results.AwaitTenant(c.Context(), c.Tenant, time.Now().Add(c.Wait), func(context.Context) (bool, error) { return p.fill() })
	if err != nil {
		return err
	}
	p.Unsent = fmt.Appendf(p.Unsent, `],"after":%q,"closed":%t,"has_more":%t}`+"\n", p.at, closed, p.more)
	return p.End(nil)
}

// fill adds the outcomes that the log has now, and moves the cursor past any gaps. It reports whether there is no need to wait for more.
func (p *page) fill() (enough bool, _ error) {
	began, from := time.Now(), p.at
	for position, err := range p.Results.Positions(p.call.Context(), p.call.Tenant, p.at.Position, p.most+1) {
		periodHasEnded := err == nil && !p.until.IsZero() && position.Time >= store.PositionAt(p.until, 0).Time
		if periodHasEnded {
			return true, nil
		}
		if p.more = p.count == p.most || p.at != from && time.Since(began) > pageTime; p.more {
			break
		}
		if err == nil {
			err = p.addSegment(position)
		}
		if err != nil && p.count == 0 {
			return false, err
		}
		if p.more = p.more || err != nil; p.more { // the next page meets the error, if it lasts
			break
		}
	}
	return p.more || p.count > 0, nil
}

// isClosed reports whether a period can gain no outcome. The log's times never go back, so that is so once it has reached the period's end.
func (h *Handler) isClosed(c *call.Call, end time.Time) (bool, error) {
	if end.IsZero() {
		return false, nil
	}
	ctx, cancel := c.StoreContext()
	defer cancel()
	reached, err := store.LogTime(ctx, h.Stores)
	return !reached.Before(end), err
}

func (h *Handler) newPage(c *call.Call) (*page, error) {
	q := c.Query()
	p := &page{answer: h.newAnswer(c, q, "application/json"), most: readLimit(q)}
	from, _ := q.Time("from")
	if _, p.until = q.Time("to"); !p.until.IsZero() && p.until.Before(from) {
		q.Refuse("to", "must not be before from")
	}
	text, _ := q.Text("after")
	after, ok := parseCursor(text)
	if text != "" && !ok {
		q.Refuse("after", "is no cursor of this list")
	}
	ctx, cancel := c.StoreContext()
	defer cancel()
	incarnation, err := h.Stores.Incarnation(ctx)
	if err := cmp.Or(q.Err(), err); err != nil {
		return nil, err
	}
	if p.at = (cursor{Incarnation: incarnation.Counter, Position: store.PositionAt(from, 0)}); ok && after.Time >= p.at.Time {
		p.at = after
	}
	if ok && after.Incarnation != incarnation.Counter {
		return nil, errOldCursor
	}
	return p, nil
}

// addSegment adds as many of the tenant's outcomes in one segment as the page has room for, and moves the cursor past them.
func (p *page) addSegment(position store.Position) error {
	ctx, cancel := p.call.StoreContext()
	defer cancel()
	entry, err := p.Results.Entry(ctx, p.call.Tenant, position.Segment)
	if err != nil && problem.Explain(err).Kind == problem.Unavailable { // only the caller may decide that its list need not be whole
		past := cursor{Incarnation: p.at.Incarnation, Position: position}
		past.Segment++
		return errors.Join(problem.New(problem.Unavailable, "your next outcomes can't be read now; ask again, or leave them out with after=%s", past), err)
	} else if err != nil {
		return err
	} else if entry.Gap == keyring.ErrErased { // which ends all that the tenant has
		return entry.Gap
	}
	rows := entry.Rows // of which a gap has none
	if position != p.at.Position {
		p.at.Position, p.at.Rows = position, 0
	}
	if err := p.hold(min(len(rows), p.most), 0); err != nil {
		return err
	}
	var statuses []store.Status
	for i := int(p.at.Rows); i < len(rows) && p.count+len(statuses) < p.most; i++ {
		statuses = append(statuses, rows[i].Status(position.Segment))
	}
	at, all, before := entry.Time.UTC(), len(rows), p.count
	err = p.add(statuses, func(status store.Status, line api.Line) any {
		return api.Listed{Time: at, Model: status.Header.ModelName, Outcome: line.Outcome, Evidence: line.Evidence}
	})
	p.at.Rows += uint32(p.count - before)
	if results.GapOf(err) != nil { // the segment has gone while it was being sent
		all, err = 0, nil
	}
	if p.more = int(p.at.Rows) < all; !p.more {
		p.at.Segment, p.at.Rows = p.at.Segment+1, 0
	}
	return err
}

// Usage sends the counts of outcomes by day: a tenant's own, or to the admin everyone's.
func (h *Handler) Usage(c *call.Call) error {
	q := c.Query()
	asked := store.UsageQuery{Tenant: c.Tenant, From: readDay(q, "from"), To: readDay(q, "to")}
	if c.Role() == api.Admin {
		asked.Tenant = ""
	}
	if asked.To < asked.From {
		q.Refuse("to", "must not be before from")
	}
	if err := q.Err(); err != nil {
		return err
	}
	ctx, cancel := c.StoreContext()
	defer cancel()
	var answer []byte
	err := h.counting.Do(ctx, c.Tenant, func() error {
		counts, err := h.Stores.Usage(ctx, asked)
		if len(counts) > store.MaxUsage {
			return problem.New(problem.Invalid, "from, to: those days have over %d rows; ask for fewer", store.MaxUsage)
		}
		data := make([]api.Usage, len(counts))
		for i, u := range counts {
			data[i] = api.Usage{
				Day: u.Day.String(), Tenant: u.Tenant, Model: u.ModelName, ServiceClass: u.Class, Done: u.Done, Failed: u.Failed, CoreSeconds: u.Cost.Seconds(),
			}
		}
		answer = call.Encode(map[string]any{"data": data})
		return err
	})
	if err != nil {
		return err
	}
	return c.Send(http.StatusOK, "application/json", answer)
}

func readDay(q *call.Query, name string) store.Day {
	start, end := q.Time(name)
	if start.Equal(end) {
		q.Refuse(name, "must be a day, such as 2027-01-31")
	}
	return store.DayOf(start)
}
