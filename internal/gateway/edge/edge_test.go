package edge

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/iotest"

	"golang.org/x/net/http2"

	"github.com/sliceproof/sliceproof/internal/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/gateway/quota"
)

func TestOneTenantsIdleConnectionsShutOutNobody(t *testing.T) {
	const files = 256
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	budget := quota.NewBudget(limit.TenantBytes, 3)
	l := NewListener(inner, nil, budget, files).(*listener)
	defer l.Close()
	var all []*conn
	connect := func() *conn {
		far, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		near, err := l.Accept()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { far.Close(); near.Close() })
		all = append(all, near.(*conn))
		return near.(*conn)
	}
	open := func(c *conn) bool {
		_, err := c.Write([]byte{0})
		return err == nil
	}
	flood := func(n int) {
		for range n {
			connect().adopt("alice", new(http.Request))
		}
	}

	flood(files)
	bobs := connect()
	flood(files / 8) // before his first call arrives
	bobs.adopt("bob", new(http.Request))
	flood(files)
	if !open(bobs) || !open(all[0]) {
		t.Error("a connection that a tenant had room for was closed")
	}
	count := 0
	for _, c := range all {
		if open(c) {
			count++
		}
		c.Close()
	}
	if count > files*3/4 || budget.Used() != 0 || l.strangersHold != 0 {
		t.Errorf("%d were open, and %d and %d bytes were not given back", count, budget.Used(), l.strangersHold)
	}
}

func FuzzTheGateChangesNoByte(f *testing.F) {
	streams := bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(streams, nil)
	framer.WriteSettings()
	for i := range uint32(limit.MaxUnpaid) {
		framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: []byte("head"), EndHeaders: true})
	}
	f.Add(streams.Bytes())
	f.Add([]byte("PUT / HTTP/1.1\r\n\r\n"))
	f.Fuzz(func(t *testing.T, sent []byte) {
		for _, r := range []io.Reader{bytes.NewReader(sent), iotest.OneByteReader(bytes.NewReader(sent))} {
			gate := newGate(r, func() {})
			gate.unpaid = make(chan struct{}, len(sent))
			got, err := io.ReadAll(gate)
			if !bytes.HasPrefix(sent, got) || err != errLongHead && len(sent)-len(got) >= frameHeaderSize {
				t.Errorf("%q was read as %q", sent, got)
			}
		}
	})
}
