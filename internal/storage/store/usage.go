package store

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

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
	_ struct{} `cbor:",toarray"`
	Account
	Done, Failed int64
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
		if o.Failure == "" {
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
