package edge

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"

	"github.com/sliceproof/sliceproof/internal/base/turns"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

// A port is a server on pipes. It has one core, which is so busy that no round ends until the test does.
// A call's path is the name of its tenant.
type port struct {
	net.Listener
	arrivals chan net.Conn
	l        *listener
	over     chan struct{} // ends a round with each value, and all of them once it is closed

	mu    sync.Mutex
	calls map[string]int
	conns []net.Conn
}

func (p *port) Accept() (net.Conn, error) {
	if c, ok := <-p.arrivals; ok {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (p *port) Close() error { close(p.arrivals); return nil }

func withPort(t *testing.T, files int, test func(*port)) { withSecurePort(t, nil, files, test) }

// Opening a connection is free at a port, unless the test says otherwise, so that a whole flood gets in within one round.
func withSecurePort(t *testing.T, secure *tls.Config, files int, test func(*port)) {
	synctest.Test(t, func(t *testing.T) {
		over := make(chan struct{})
		p := &port{arrivals: make(chan net.Conn), over: over, calls: map[string]int{}}
		l := NewListener(p, secure, quota.NewBudget(limit.TenantBytes, 3), new(turns.Queue), files).(*listener)
		p.l, l.openWork = l, 0
		l.turns.Cores, l.turns.Yield = 1, func() { <-over }
		holder := func(r *http.Request) string { return r.URL.Path[1:] }
		server := NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			io.Copy(io.Discard, r.Body)
			p.mu.Lock()
			defer p.mu.Unlock()
			p.calls[holder(r)]++
		}), holder, slog.New(slog.DiscardHandler))
		go server.Serve(l)
		test(p)
		for _, c := range p.conns {
			c.Close()
		}
		server.Close()
		close(over)
		time.Sleep(time.Second) // for what is asleep to end
	})
}

type from struct {
	net.Conn
	addr net.Addr
}

func (c from) RemoteAddr() net.Addr { return c.addr }

// dial connects from an address of the given share of the strangers, and reads all that comes.
func (p *port) dial(share uint8) net.Conn {
	addr := &net.TCPAddr{IP: net.IPv4(10, 0, 0, 0)}
	for i := 0; turns.StrangerAt(addr) != share; i++ {
		addr.IP = net.IPv4(10, 0, byte(i>>8), byte(i))
	}
	return p.dialFrom(addr.IP)
}

func (p *port) dialFrom(ip net.IP) net.Conn {
	far := p.connect(ip)
	go io.Copy(io.Discard, far)
	return far
}

func (p *port) connect(ip net.IP) net.Conn {
	near, far := net.Pipe()
	p.arrivals <- from{near, &net.TCPAddr{IP: ip}}
	p.conns = append(p.conns, far)
	synctest.Wait()
	return far
}

// pass lets so many rounds go by.
func (p *port) pass(rounds int) {
	for range rounds {
		select {
		case p.over <- struct{}{}:
		default:
		}
		time.Sleep(turns.RoundWork)
		synctest.Wait()
	}
}

// call sends n calls, one after another, and returns how many of the tenant's have ever reached the handler.
func (p *port) call(c net.Conn, tenant string, n int) int {
	go func() {
		for range n {
			fmt.Fprintf(c, "GET /%s HTTP/1.1\r\nHost: x\r\n\r\n", tenant)
		}
	}()
	synctest.Wait()
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.calls[tenant]
}

const callsInARound = int(turns.RoundWork/limit.CallWork) + 1

func TestAFloodOfCallsWaitsItsTurnAndOthersDoNot(t *testing.T) {
	for name, flooder := range map[string]string{"a stranger": "", "a tenant": "alice"} {
		t.Run(name, func(t *testing.T) {
			withPort(t, 20000, func(p *port) {
				served := 0
				for range 100 {
					served = p.call(p.dial(1), flooder, 10)
				}
				if served == 0 || served > callsInARound {
					t.Errorf("%d of its 1,000 calls began in one round", served)
				}
				if p.call(p.dial(2), "bob", 3) != 3 {
					t.Error("another tenant had to wait")
				}
			})
		})
	}
}

func TestATenantOnAFloodersConnectionIsNotChargedForItsCalls(t *testing.T) {
	withPort(t, 20000, func(p *port) {
		proxy := p.dial(1)
		p.call(proxy, "bob", 1)
		p.call(proxy, "", 1000)
		if p.call(p.dial(2), "bob", 3) != 4 {
			t.Error("he had to wait")
		}
	})
}

func TestAFloodOfFramesIsLeftUnread(t *testing.T) {
	withPort(t, 20000, func(p *port) {
		c := p.dial(1)
		var pings bytes.Buffer
		for framer := http2.NewFramer(&pings, nil); pings.Len() < 1000; {
			framer.WritePing(true, [8]byte{})
		}
		var read atomic.Int64
		go func() {
			io.WriteString(c, http2.ClientPreface)
			http2.NewFramer(c, nil).WriteSettings()
			for range 1000 {
				n, _ := c.Write(pings.Bytes())
				read.Add(int64(n / 17))
			}
		}()
		synctest.Wait()
		if n := read.Load(); n == 0 || n > int64(turns.RoundWork/limit.FrameWork) {
			t.Errorf("%d were read in one round", n)
		}
	})
}

func TestAFloodOfConnectionsClosesOnlyItsOwn(t *testing.T) {
	const files = 256
	withPort(t, files, func(p *port) {
		slow := p.dial(2)
		for range files {
			p.dial(1)
		}
		if p.call(slow, "bob", 1) != 1 {
			t.Error("a newcomer at another address was closed")
		}
	})
}

func TestAConnectionThatHasHadItsFirstTurnIsNotTheNextToBeClosed(t *testing.T) {
	const files = 256
	withPort(t, files, func(p *port) {
		oldest := p.dial(1)
		for range files / 8 {
			p.dial(1)
		}
		p.call(oldest, "", 1)
		for range files / 8 {
			p.dial(1)
		}
		if p.call(oldest, "bob", 1) != 1 {
			t.Error("it was closed")
		}
	})
}

func TestAFloodFromEverywhereSparesTheAddressesThatTenantsCallFrom(t *testing.T) {
	const files = 1024 // so that the strangers may have several connections in each share
	withPort(t, files, func(p *port) {
		p.call(p.dial(2), "bob", 1)
		slow := p.dial(2)
		for i := range 4 * files {
			p.dialFrom(net.IPv4(11, 0, byte(i>>8), byte(i)))
		}
		if p.call(slow, "bob", 1) != 2 {
			t.Error("his new connection was closed")
		}
	})
}

func TestIdleStrangersDoNotMakeATenantsNewConnectionsCloseEachOther(t *testing.T) {
	const files = 1024
	withPort(t, files, func(p *port) {
		p.call(p.dial(2), "bob", 1)
		for i := range files {
			p.dialFrom(net.IPv4(11, 0, byte(i>>8), byte(i)))
		}
		first := p.dial(2)
		for range files / 16 { // a quarter of all that the strangers may have
			p.dial(2)
		}
		if p.call(first, "bob", 1) != 2 {
			t.Error("the first of them was closed")
		}
	})
}

func TestConnectionsThatWaitTheirTurnAreNotExchangedForNewerOnes(t *testing.T) {
	const files = 256
	withPort(t, files, func(p *port) {
		p.call(p.dial(1), "", 1000) // which uses up the round
		var newest net.Conn
		for range files {
			newest = p.dial(1)
			p.call(newest, "", 1)
		}
		if newest.SetDeadline(time.Time{}) == nil { // which fails once either end is closed
			t.Error("the newest was let in")
		}
		if p.call(p.dial(2), "bob", 1) != 1 {
			t.Error("a newcomer at another address was not")
		}
	})
}

// Each ping is a few bytes, and its answer is a call of the kernel.
func TestShortAnswersAreCharged(t *testing.T) {
	withPort(t, 20000, func(p *port) {
		c := p.connect(net.IPv4(10, 0, 0, 1))
		var answered atomic.Int64
		go func() {
			io.WriteString(c, http2.ClientPreface)
			framer := http2.NewFramer(c, c)
			framer.WriteSettings()
			for framer.WritePing(false, [8]byte{}) == nil {
				for ping := false; !ping; {
					frame, err := framer.ReadFrame()
					if err != nil {
						return
					}
					_, ping = frame.(*http2.PingFrame)
				}
				answered.Add(1)
			}
		}()
		synctest.Wait()
		if n := answered.Load(); n == 0 || n > int64(turns.RoundWork/2/limit.WriteWork) { // its address has a share for handshakes too
			t.Errorf("%d were answered in one round", n)
		}
	})
}

func TestATenantIsNotHeldUpBehindAFloodOnOneConnectionOfHTTP2(t *testing.T) {
	knownbug.ByChance(t, "G19")
	withPort(t, 20000, func(p *port) {
		proxy := p.dial(1)
		go func() {
			io.WriteString(proxy, http2.ClientPreface)
			framer := http2.NewFramer(proxy, nil)
			framer.WriteSettings()
			for i, tenant := range append(slices.Repeat([]string{"alice"}, 2*callsInARound), "bob") {
				// In HPACK: GET, http, the path and the authority.
				head := fmt.Appendf(nil, "\x82\x86\x04%c/%s\x01\x01x", len(tenant)+1, tenant)
				framer.WriteHeaders(http2.HeadersFrameParam{StreamID: uint32(2*i + 1), BlockFragment: head, EndHeaders: true, EndStream: true})
			}
		}()
		if p.call(nil, "bob", 0) != 1 {
			t.Errorf("he waited for her turn, after %d of her calls", p.call(nil, "alice", 0))
		}
	})
}
