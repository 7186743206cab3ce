package logproof

import (
	"regexp"
	"strconv"
)

var originCounter = regexp.MustCompile(`/([1-9][0-9]*)-[0-9a-f]{16}$`)

// IncarnationOf returns the Incarnation that new entries have under an origin. Each restore raises it.
func IncarnationOf(origin string) uint64 {
	found := originCounter.FindStringSubmatch(origin)
	if found == nil {
		return 1
	}
	counter, _ := strconv.ParseUint(found[1], 10, 64) // which gives the largest for one that is larger
	return counter
}
