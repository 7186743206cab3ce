package proverapi

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
)

func TestASchedulerThatIsListedAgainIsGreetedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var unlisted, greeted atomic.Bool
		go Greet(t.Context(), func() []cluster.Peer {
			if unlisted.Load() {
				return nil
			}
			return []cluster.Peer{{Name: "scheduler-2"}}
		}, func(context.Context, cluster.Peer) { greeted.Store(true) })
		for _, listed := range []bool{true, false, true} {
			unlisted.Store(!listed)
			time.Sleep(GreetingLasts)
			greeted.Store(false)
			if time.Sleep(GreetingLasts); greeted.Load() != listed {
				t.Errorf("it is listed (%t), and greeted (%t)", listed, !listed)
			}
		}
	})
}
