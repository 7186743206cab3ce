package call

import (
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/gateway/problem"
)

// A Query reads a call's parameters, and remembers the first that is wrong.
type Query struct {
	unread url.Values
	err    error
}

// Query returns the call's parameters, but for wait, which every call may have.
func (c *Call) Query() *Query {
	values, err := url.ParseQuery(c.R.URL.RawQuery)
	q := &Query{unread: values}
	if values.Del("wait"); err != nil {
		q.Refuse("query", err.Error())
	}
	return q
}

// Flag reads one flag, for a call that ignores the parameters that it doesn't know.
func (c *Call) Flag(name string) (bool, error) {
	q := &Query{unread: c.R.URL.Query()}
	flag := q.Flag(name)
	return flag, q.err
}

// Refuse records what is wrong with a parameter.
func (q *Query) Refuse(name, why string) {
	if q.err == nil {
		q.err = problem.New(problem.Invalid, "%.80s: %s", name, why)
	}
}

// Err is for the end. It also refuses a parameter that has not been read, since that may be a misspelt pin.
func (q *Query) Err() error {
	for _, name := range slices.Sorted(maps.Keys(q.unread)) {
		q.Refuse(name, "is no parameter of this call")
	}
	return q.err
}

// Text returns a parameter, and whether it was given.
func (q *Query) Text(name string) (string, bool) {
	defer q.unread.Del(name)
	if len(q.unread[name]) > 1 {
		q.Refuse(name, "is given twice")
	}
	return q.unread.Get(name), q.unread.Has(name)
}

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
