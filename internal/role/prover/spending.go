package prover

import (
	"time"

	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/node/telemetry"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
)

// unreported returns what the process has spent beyond n.reported. Only the goroutine that polls may call it.
func (n *node) unreported() proverapi.Spending {
	return proverapi.Spending{
		CPU:       time.Duration(telemetry.CoreSeconds()*float64(time.Second)) - n.reported.CPU,
		BytesSent: int64(rpc.BytesSent.Load()) - n.reported.BytesSent,
	}
}

// countReported notes that a scheduler has heard of some spending.
func (n *node) countReported(s proverapi.Spending) {
	n.reported.CPU += s.CPU
	n.reported.BytesSent += s.BytesSent
}
