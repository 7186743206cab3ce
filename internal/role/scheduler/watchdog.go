package scheduler

import (
	"errors"
	"fmt"
	"time"
)

// How long each duty may take before the scheduler resigns. Taking over gets longer, since a successor would wait for the
// same stores.
const (
	tickLimit     = 10 * time.Second
	takeOverLimit = 2 * time.Minute
)

var errStuck = errors.New("the scheduler has stopped making progress")

// watch ends the term, and so lets another be elected, unless done is called within limit. The timer
// takes no lock and writes no log, so it fires whatever has stopped the duty.
func (t *tenure) watch(duty string, limit time.Duration) (done func() bool) {
	return time.AfterFunc(limit, func() { t.resign(fmt.Errorf("%w: %s took over %v", errStuck, duty, limit)) }).Stop
}
