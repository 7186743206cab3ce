package cluster

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"
)

const day = 24 * time.Hour

// Duration is a time.Duration that JSON writes as "1m30s".
type Duration struct{ time.Duration }

func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = ParseDuration(string(text))
	return err
}

// ParseDuration is time.ParseDuration, and also takes whole days in front, as in 7d or 1d12h.
func ParseDuration(text string) (time.Duration, error) {
	count, rest, hasDays := strings.Cut(text, "d")
	if !hasDays {
		return time.ParseDuration(text)
	}
	days, notWhole := strconv.ParseUint(count, 10, 32)
	d, err := time.ParseDuration(fmt.Sprintf("%dh%s", 24*days, rest))
	if cmp.Or(notWhole, err) != nil {
		return 0, fmt.Errorf("%q is not a duration such as 90s, 12h or 7d", text)
	}
	return d, nil
}

// CheckPeriod bounds the time for which something is kept.
func CheckPeriod(name string, d time.Duration) error {
	if d < time.Second || d > 3650*day {
		return fmt.Errorf("%s must be from 1s to 3650d", name)
	}
	return nil
}
