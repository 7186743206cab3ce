package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/base/service"
)

// Tallies are two indexes of the log, which each kind of storage derives from what the segments show without a key.
type Tallies interface {
	// Positions returns those of up to limit segments that have outcomes of a tenant, in order, from a position on.
	Positions(ctx context.Context, tenant string, from Position, limit int) ([]Position, error)
	// Usage returns the counts of some days, in the order of SortUsage. It may stop once it has more than MaxUsage.
	Usage(ctx context.Context, q UsageQuery) ([]Usage, error)
}

// A Position is a segment's time, in nanoseconds since 1970, and its number. No time goes back, so the two give one order.
type Position struct {
	Time    int64
	Segment uint64
}

// PositionAt returns that of a segment. With number 0, it comes before all that have that time.
func PositionAt(t time.Time, number uint64) Position {
	return Position{int64(max(t.Sub(time.Unix(0, 0)), 0)), number} // Sub stops at the ends of its range
}

// Max returns the later time and the later segment of two positions.
func (p Position) Max(other Position) Position {
	return Position{max(p.Time, other.Time), max(p.Segment, other.Segment)}
}

// A Day is one in UTC, counted from 1970.
type Day uint32

// DayOf returns the day of a time, or else the first or last that a Position can have.
func DayOf(t time.Time) Day { return Day(PositionAt(t, 0).Time / int64(24*time.Hour)) }

func (d Day) String() string {
	return time.Unix(0, 0).UTC().AddDate(0, 0, int(d)).Format(time.DateOnly)
}

// A UsageQuery is for the days From and To and those between, and for one Tenant, or all if that is empty.
type UsageQuery struct {
	Tenant   string
	From, To Day
}

// MaxUsage bounds the rows of one answer.
const MaxUsage = 250_000

// An Account is what outcomes are counted by.
type Account struct {
	Day               Day
	Tenant, ModelName string
	Class             service.Class
}

// Usage counts an account's results and failures.
type Usage struct {
	Account
	Done, Failed int64
	// Cost is the processor time of the results.
	Cost time.Duration
}

// Plus adds another count of the same account.
func (u Usage) Plus(other Usage) Usage {
	return Usage{u.Account, u.Done + other.Done, u.Failed + other.Failed, u.Cost + other.Cost}
}

// A Usage is stored as an array of its fields. Those that were stored with no cost lack the last, and must keep their bytes.
func (u *Usage) fields() []any {
	return []any{&u.Day, &u.Tenant, &u.ModelName, &u.Class, &u.Done, &u.Failed, &u.Cost}
}

// MarshalCBOR leaves out a cost of zero.
func (u Usage) MarshalCBOR() ([]byte, error) {
	fields := u.fields()
	if u.Cost == 0 {
		fields = fields[:len(fields)-1]
	}
	return codec.Marshal(fields), nil
}

// UnmarshalCBOR undoes MarshalCBOR.
func (u *Usage) UnmarshalCBOR(data []byte) error {
	*u = Usage{}
	var stored []cbor.RawMessage
	fields := u.fields()
	if err := codec.Unmarshal(data, &stored); err != nil || len(stored) < len(fields)-1 || len(stored) > len(fields) {
		return cmp.Or(err, errors.New("a count of usage has the wrong number of fields"))
	}
	for i, field := range stored {
		if err := codec.Unmarshal(field, fields[i]); err != nil {
			return err
		}
	}
	return nil
}

// Usage counts the outcomes that the segment decides.
func (s *Segment) Usage() (counts []Usage) {
	day, index := DayOf(s.Time), map[Account]int{}
	for _, o := range s.Outcomes {
		account := Account{day, o.Header.Key.Tenant, o.Header.ModelName, o.Class}
		i, seen := index[account]
		if !seen {
			i, index[account], counts = len(counts), len(counts), append(counts, Usage{Account: account})
		}
		if counts[i].Cost += o.Cost; o.Failure == "" {
			counts[i].Done++
		} else {
			counts[i].Failed++
		}
	}
	return counts
}

// SortUsage sorts by the accounts' fields, in their order.
func SortUsage(counts []Usage) {
	slices.SortFunc(counts, func(a, b Usage) int {
		return cmp.Or(cmp.Compare(a.Day, b.Day), strings.Compare(a.Tenant, b.Tenant),
			strings.Compare(a.ModelName, b.ModelName), cmp.Compare(a.Class, b.Class))
	})
}
