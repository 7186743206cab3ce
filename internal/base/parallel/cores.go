package parallel

import (
	"runtime"
	"sync/atomic"
)

// spareThreads are those of GOMAXPROCS that no loop counts on.
var spareThreads atomic.Int32

// Cores is how many calls of its body a loop makes at once.
func Cores() int { return runtime.GOMAXPROCS(0) - int(spareThreads.Load()) }

// AddSpareThreads raises GOMAXPROCS, and leaves Cores as it is. A process may call it as it starts, if limits keep its loops off those threads.
//
// Go watches the network on a thread that has nothing to run. If all are computing it looks only every 10 ms, and so each message waits.
func AddSpareThreads(n int) {
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + n)
	spareThreads.Add(int32(n))
}
