package client_test

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/client"
)

// On a full link of 100 kbit/s, TCP's back-off can starve one connection for seconds, and then it gets its bytes at once.
func TestAnAnswerMayComeInBurstsSevenSecondsApart(t *testing.T) {
	t.Parallel()
	address, link := strings.TrimPrefix(new(gateway).start(t), "http://"), must(net.Listen("tcp", "127.0.0.1:0"))
	defer link.Close()
	go func() {
		for near, err := link.Accept(); err == nil; near, err = link.Accept() {
			far, err := net.Dial("tcp", address)
			if err != nil {
				return
			}
			go func() { defer far.Close(); io.Copy(far, near) }()
			time.AfterFunc(7*time.Second, func() { defer near.Close(); io.Copy(near, far) })
		}
	}()
	c := must(client.New(client.Config{Gateways: []string{"http://" + link.Addr().String()}, Patience: time.Millisecond}))
	defer c.Close()
	if _, err := c.Card(t.Context(), proved().card.Commitment()); err != nil {
		t.Error(err)
	}
}
