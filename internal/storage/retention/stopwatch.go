package retention

// A tenant must have the whole retention in which to fetch an outcome. So ages are timed by a gateway's stopwatch, which runs only
// while that gateway may answer, and can read them.

import (
	"context"
	"errors"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
)

// A Reading is the time on some stopwatch, which nobody can set.
type Reading struct {
	Stopwatch string
	Elapsed   time.Duration
}

// StopwatchCall asks a gateway for how long it has served. One that is not serving refuses.
var StopwatchCall = rpc.Method[struct{}, Reading]{Path: "/gateway/stopwatch", Callers: []cluster.Role{cluster.Scheduler}, MaxRequest: 16, MaxReply: 1 << 10}

// GatewaysStopwatch returns a Keeper's Stopwatch. It stays with one gateway for as long as that serves, since a change loses the time since the last reading.
func GatewaysStopwatch(credentials *rpc.Credentials) func(context.Context) (Reading, error) {
	turn := 0
	return func(ctx context.Context) (Reading, error) {
		gateways := credentials.Gateways()
		for range gateways {
			soon, cancel := context.WithTimeout(ctx, 2*time.Second)
			reading, err := StopwatchCall.Call(soon, credentials, gateways[turn%len(gateways)], &struct{}{})
			if cancel(); err == nil {
				return *reading, nil
			}
			turn++
		}
		return Reading{}, errors.New("no gateway says that it is serving")
	}
}
