package clients

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/test/checker/history"
)

// A Flood is a caller that never slows down. It records no request, so its calls are no part of the history.
type Flood struct {
	Kind     string   `arg:"" enum:"hellos,reads"`
	Gateways []string `arg:""`
	Token    string
}

// FloodArgv runs a flood in a process of its own, so that it does not hold the other clients up.
// One with a token is by the tenant that takes no part in the load.
func (c *Clients) FloodArgv(kind string, withToken bool) ([]string, error) {
	self, err := thisProgram()
	argv := append([]string{self, "flood", kind}, c.layout.Gateways...)
	if withToken {
		argv = append(argv, "--token="+c.layout.Tenants[c.limited])
	}
	return argv, err
}

// Run keeps 1,500 connections busy at each gateway, until ctx ends.
func (f *Flood) Run(ctx context.Context) error {
	hello := clientHello()
	reads := bytes.Repeat(fmt.Appendf(nil, "GET /v1/requests/flood HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\n\r\n", f.Token), 32)
	for i := range 1500 * len(f.Gateways) {
		go func() {
			for ctx.Err() == nil {
				conn, err := net.DialTimeout("tcp", strings.TrimPrefix(f.Gateways[i%len(f.Gateways)], "https://"), callTime)
				if err != nil {
					Sleep(ctx, 100*time.Millisecond)
					continue
				}
				conn.(*net.TCPConn).SetLinger(0) // or the ports would run out
				if f.Kind == "hellos" {
					beginHandshake(conn, hello)
				} else {
					keepSending(conn, reads)
				}
				conn.Close()
			}
		}()
	}
	<-ctx.Done()
	return nil
}

// clientHello is the first message of a stock TLS client.
func clientHello() []byte {
	near, far := net.Pipe()
	defer far.Close()
	go tls.Client(near, &tls.Config{InsecureSkipVerify: true}).Handshake()
	hello := make([]byte, 1<<14)
	n, _ := far.Read(hello)
	return hello[:n]
}

// beginHandshake returns once the gateway has done its part, which costs it far more than the caller.
func beginHandshake(conn net.Conn, hello []byte) {
	conn.SetDeadline(time.Now().Add(10 * time.Second))
	conn.Write(hello)
	conn.Read(make([]byte, 1))
}

// keepSending waits for no answer, and returns when the connection is lost.
func keepSending(conn net.Conn, calls []byte) {
	conn.(*net.TCPConn).SetWriteBuffer(len(calls))
	secure := tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
	go io.Copy(io.Discard, secure)
	for {
		if _, err := secure.Write(calls); err != nil {
			return
		}
	}
}

// Burst has the largest tenant submit all that one gateway will take for a while, 64 calls at a time.
// It follows the requests that may have been accepted.
func (c *Clients) Burst(ctx context.Context, gateway int, d time.Duration) error {
	var senders sync.WaitGroup
	began := c.Now()
	for sender := range 64 {
		senders.Go(func() {
			s := story{c, rand.New(rand.NewPCG(uint64(began), uint64(sender)))}
			for n := 0; c.Now() < began+d && ctx.Err() == nil; n++ {
				key := history.Key{Tenant: c.tenants[0], ID: fmt.Sprint("burst-", began.Milliseconds(), "-", n, "-", sender)}
				answer := c.callAt(ctx, gateway, history.Call{Kind: history.Put, Key: key, Sent: s.submission(key.Tenant)}, false)
				if c.ledger.mayExist(key) {
					c.stories.Go(func() { c.follow(c.life, key) })
				}
				if answer.Status != http.StatusAccepted {
					Sleep(ctx, 100*time.Millisecond)
				}
			}
		})
	}
	senders.Wait()
	return ctx.Err()
}
