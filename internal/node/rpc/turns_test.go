package rpc

import (
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/sliceproof/sliceproof/internal/base/turns"
)

// hellos is a listener at which a stranger is always waiting, with the first byte of a handshake.
type hellos struct{ net.Listener }

func (hellos) Accept() (net.Conn, error) {
	near, far := net.Pipe()
	go far.Write([]byte{22})
	return near, nil
}

func TestAFloodOfHandshakesWaitsItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, over := limitStrangers(hellos{}, 100), make(chan struct{})
		defer close(over)
		l.secure, l.handshakes.Cores, l.handshakes.Yield = true, 1, func() { <-over }
		var begun, closed atomic.Int64
		for range 1000 {
			c, _ := l.Accept()
			go func() {
				if _, err := c.Read(make([]byte, 1)); err == nil {
					begun.Add(1)
				} else {
					closed.Add(1)
				}
			}()
			synctest.Wait()
		}
		if round := int64(turns.RoundWork / turns.HandshakeWork); begun.Load() != round || closed.Load() != 900-round {
			t.Errorf("%d began in one round, and %d stopped waiting when they were closed", begun.Load(), closed.Load())
		}
	})
}
