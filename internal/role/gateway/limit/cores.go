package limit

import "runtime"

// bulkCores holds a token for each core that is working on jobs.
var bulkCores = make(chan struct{}, runtime.GOMAXPROCS(0)-runtime.GOMAXPROCS(0)/4)

// OnBulkCore calls f once fewer than three quarters of the cores are working on jobs. f should take milliseconds, and not wait.
//
// Go runs goroutines in the order in which they became ready, and a live call wakes about ten in turn. If each job kept one ready
// for every core, each of those ten would wait for all the jobs.
func OnBulkCore(f func()) {
	bulkCores <- struct{}{}
	defer func() { <-bulkCores }()
	f()
}
