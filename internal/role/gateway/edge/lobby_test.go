package edge

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/sliceproof/sliceproof/internal/base/turns"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

func isOpen(c net.Conn) bool { return c.SetDeadline(time.Time{}) == nil }

func TestANewcomerAtAFloodsOwnAddressWaitsAndIsServed(t *testing.T) {
	const files = 256
	withPort(t, files, func(p *port) {
		p.call(p.dial(1), "", 100) // which uses up the round
		for range files / 2 {      // twice what the strangers may have open
			p.call(p.dial(1), "", 1)
		}
		p.call(p.dial(1), "bob", 1)
		if p.pass(50); p.call(nil, "bob", 0) != 1 {
			t.Error("he was turned away")
		}
	})
}

func TestAFloodOfSilentConnectionsWaitsItsTurn(t *testing.T) {
	withPort(t, 20000, func(p *port) {
		p.l.openWork = limit.OpenWork
		for range 1000 {
			p.dial(1)
		}
		if p.l.opened > int(turns.RoundWork/limit.OpenWork) {
			t.Errorf("%d were opened in one round", p.l.opened)
		}
		if p.call(p.dial(2), "bob", 1) != 1 {
			t.Error("a newcomer at another address had to wait")
		}
	})
}

func TestTheLobbyIsBoundedAndAFloodFillsOnlyItsOwnPart(t *testing.T) {
	const files = 256
	withPort(t, files, func(p *port) {
		p.l.openWork = turns.RoundWork
		p.dial(2) // which uses up his round
		bobs := p.dial(2)
		for range files {
			p.dial(1)
		}
		open := 0
		for _, c := range p.conns {
			if isOpen(c) {
				open++
			}
		}
		if open > files*3/4 || !isOpen(bobs) {
			t.Errorf("%d are open, and of the one at another address that is %v", open, isOpen(bobs))
		}
	})
}

// The tenant has no room for its connections, so they stay among the strangers', which they fill.
func TestATenantsSurplusConnectionsAreAnsweredAndThenMakeWay(t *testing.T) {
	const files = 256
	withPort(t, files, func(p *port) {
		all := p.l.budget.Charge("alice")
		for all.Grow(limit.ConnBytes, quota.Brief) {
		}
		const head = "PUT /alice HTTP/1.1\r\nHost: x\r\nContent-Length: 1\r\n\r\n"
		home := net.IPv4(10, 0, 0, 1)
		p.call(p.dialFrom(home), "alice", 1) // from now on the address has her share
		var hers []net.Conn
		for range files/4 - 1 {
			hers = append(hers, p.connect(home))
			go io.WriteString(hers[len(hers)-1], head)
			p.pass(2)
		}
		p.call(p.dialFrom(home), "bob", 1)
		go fmt.Fprint(hers[0], "x"+head+"x")
		answers, closes := bufio.NewReader(hers[0]), false
		go func() {
			for range 2 {
				if answer, err := http.ReadResponse(answers, nil); err == nil {
					closes = answer.Close
				}
			}
		}()
		p.pass(10)
		if calls := p.call(nil, "alice", 0); calls != 3 || !closes {
			t.Errorf("%d of her 3 whole calls were served, and that the last closed its connection is %v", calls, closes)
		}
		if p.call(nil, "bob", 0) != 1 {
			t.Error("he was not let in")
		}

		// Calls that never end keep their places only for a while.
		p.connect(home).SetDeadline(time.Time{})
		go io.WriteString(p.conns[len(p.conns)-1], head)
		synctest.Wait()
		p.call(p.dialFrom(home), "carol", 1)
		if p.pass(int(limit.UnpaidTime / turns.RoundWork)); p.call(nil, "carol", 0) != 1 {
			t.Error("she was never let in")
		}
	})
}

func TestAConnectionThatWasGivenUpInTheLobbyIsNotServed(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l := NewListener(inner, nil, quota.NewBudget(limit.TenantBytes, 1), new(turns.Queue), 256).(*listener)
	defer l.Close()
	for _, text := range []string{"gone", "here"} {
		far, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer far.Close()
		near, err := inner.Accept()
		if err != nil {
			t.Fatal(err)
		}
		io.WriteString(far, text)
		if text == "gone" {
			far.(*net.TCPConn).SetLinger(0)
			far.Close()
			for err == nil { // until the reset has arrived
				_, err = near.Write(nil)
			}
		}
		l.enter(near)
	}
	near, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	first := make([]byte, 4)
	if io.ReadFull(near, first); string(first) != "here" {
		t.Errorf("the first that was let in says %q", first)
	}
}

func TestATenantPaysForOpeningItsConnections(t *testing.T) {
	withPort(t, 20000, func(p *port) {
		p.l.openWork = turns.RoundWork / 4
		served := 0
		for share := range uint8(20) { // each address has a turn of its own
			served = p.call(p.dial(share), "alice", 1)
		}
		if served > 4 {
			t.Errorf("%d of her connections were served in one round", served)
		}
	})
}

// The lobby is full of a flood that has as many connections as it likes, and never goes away.
func TestANewcomerBehindMoreThanTheLobbyHoldsIsServed(t *testing.T) {
	knownbug.ByChance(t, "G13")
	const files = 256
	withPort(t, files, func(p *port) {
		p.call(p.dial(1), "", 100) // which uses up the round
		for range files {
			p.call(p.dial(1), "", 1)
		}
		p.call(p.dial(1), "bob", 1)
		if p.pass(100); p.call(nil, "bob", 0) != 1 {
			t.Error("he was turned away")
		}
	})
}

// The strangers have room for 320 connections of HTTP/2.
func TestAThousandTenantsMayBeginHTTP2AtOnce(t *testing.T) {
	withPort(t, 20000, func(p *port) {
		const tenants = 1000
		p.l.budget.Divide(tenants)
		p.l.turns.Cores = 100_000 // so that nobody waits for a turn
		for range tenants {
			c := p.dial(1)
			io.WriteString(c, http2.ClientPreface)
			http2.NewFramer(c, nil).WriteSettings()
		}
		for tenant, c := range p.conns {
			var head bytes.Buffer
			encoder := hpack.NewEncoder(&head)
			for name, value := range map[string]string{":method": "PUT", ":scheme": "http", ":path": fmt.Sprint("/", tenant)} {
				encoder.WriteField(hpack.HeaderField{Name: name, Value: value})
			}
			frames := http2.NewFramer(c, nil)
			frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: head.Bytes(), EndHeaders: true})
			frames.WriteData(1, true, []byte("a body"))
		}
		synctest.Wait()
		if len(p.calls) != tenants {
			t.Errorf("%d were answered", len(p.calls))
		}
	})
}

func TestAStrangerPaysForHTTP2OnceItGoesBeyondAGreeting(t *testing.T) {
	withPort(t, 20000, func(p *port) {
		c := p.dial(1)
		io.WriteString(c, http2.ClientPreface)
		for range greetingFrames + 1 {
			http2.NewFramer(c, nil).WriteSettings()
		}
		synctest.Wait()
		if p.l.strangersHold != limit.HTTP2ConnBytes {
			t.Errorf("the strangers hold %d bytes", p.l.strangersHold)
		}
	})
}

// Callers that are closed connect again, so each would close the next, and hardly any would be answered.
func TestANewConnectionFromATenantsAddressHasTimeToCall(t *testing.T) {
	const files = 256
	withPort(t, files, func(p *port) {
		p.call(p.dial(1), "alice", 1)
		slow := p.dial(1)
		for range files / 2 {
			p.dial(1)
		}
		if p.pass(10); p.call(slow, "bob", 1) != 1 {
			t.Error("he was closed for those that came after him")
		}
	})
}
