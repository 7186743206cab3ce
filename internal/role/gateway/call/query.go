package call

import (
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
)

// A Query reads a call's parameters, and remembers the first that is wrong.
type Query struct {
	values url.Values
	err    error
}

// ParseQuery refuses a parameter that is not among the known ones, or that is given twice.
func (c *Call) ParseQuery(known []string) error {
	values, err := url.ParseQuery(c.R.URL.RawQuery)
	q := c.Query()
	if q.values = values; err != nil {
		q.Refuse("query", err.Error())
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if !slices.Contains(known, name) {
			q.Refuse(name, "is no parameter of this call")
		} else if len(values[name]) > 1 {
			q.Refuse(name, "is given twice")
		}
	}
	return q.err
}

// Query returns the parameters that ParseQuery has found.
func (c *Call) Query() *Query { return &c.query }

// Flag reads one flag.
func (c *Call) Flag(name string) (bool, error) {
	flag := c.query.Flag(name)
	return flag, c.query.err
}

// Refuse records what is wrong with a parameter.
func (q *Query) Refuse(name, why string) {
	if q.err == nil {
		q.err = problem.New(problem.Invalid, "%.80s: %s", name, why)
	}
}

// Err returns the first refusal.
func (q *Query) Err() error { return q.err }

// Text returns a parameter, and whether it was given.
func (q *Query) Text(name string) (string, bool) { return q.values.Get(name), q.values.Has(name) }

// Flag returns a parameter that is false by default.
func (q *Query) Flag(name string) bool {
	text, given := q.Text(name)
	flag, err := strconv.ParseBool(text)
	if given && err != nil {
		q.Refuse(name, "must be true or false")
	}
	return flag
}

// Count returns a whole number that is at least so much, or else the default.
func (q *Query) Count(name string, least, byDefault int) int {
	text, given := q.Text(name)
	n, err := strconv.ParseInt(text, 10, 32)
	if err == nil && int(n) >= least {
		return int(n)
	}
	if given {
		q.Refuse(name, "must be a whole number, from "+strconv.Itoa(least))
	}
	return byDefault
}

// Time returns a time in RFC 3339 as both start and end, or those of a day in UTC. Both are zero if it was not given.
func (q *Query) Time(name string) (start, end time.Time) {
	text, given := q.Text(name)
	if day, err := time.Parse(time.DateOnly, text); err == nil {
		return day, day.AddDate(0, 0, 1)
	}
	// A plus that was not escaped has become a space.
	at, err := time.Parse(time.RFC3339, strings.ToUpper(strings.ReplaceAll(text, " ", "+")))
	if given && err != nil {
		q.Refuse(name, "must be a time such as 2027-01-31T22:00:00Z, or a day such as 2027-01-31")
	}
	return at, at
}
