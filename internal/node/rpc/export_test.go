package rpc

import "time"

// The tests that lay out a cluster are in another package, since deploy imports this one.

const MaxProverConns, MaxMetricsConns = maxProverConns, maxMetricsConns

var (
	StrangerLimit  = strangerLimit
	ServeMetricsOn = serveMetrics
	ClientTLS      = clientTLS
)

func (c *Credentials) AskAboutKeysEvery(pause time.Duration) { c.settledPause = pause }

func (c *Credentials) WriteKeysWith(write func(path string, parts ...[]byte) error) {
	c.writeFile = write
}
