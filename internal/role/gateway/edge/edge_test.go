package edge

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/iotest"

	"golang.org/x/net/http2"

	"github.com/sliceproof/sliceproof/internal/base/turns"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
)

func TestOneTenantsIdleConnectionsShutOutNobody(t *testing.T) {
	const files = 256
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	budget := quota.NewBudget(limit.TenantBytes, 3)
	l := NewListener(inner, nil, budget, new(turns.Queue), files).(*listener)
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
			connect().adopt("alice", httptest.NewRecorder(), new(http.Request))
		}
	}

	flood(files)
	bobs := connect()
	flood(files / 8) // before his first call arrives
	bobs.adopt("bob", httptest.NewRecorder(), new(http.Request))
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
			gate := newGate(r, func(bool) {})
			gate.unpaid = make(chan struct{}, len(sent))
			got, err := io.ReadAll(gate)
			if !bytes.HasPrefix(sent, got) || err != errLongHead && len(sent)-len(got) >= frameHeaderSize {
				t.Errorf("%q was read as %q", sent, got)
			}
		}
	})
}

// Go's TLS holds up to 256 KiB of a certificate before it sees that it had asked for none.
func TestAStrangerCannotMakeTLSHoldALongMessage(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l := NewListener(inner, certified.TLS, quota.NewBudget(limit.TenantBytes, 1), new(turns.Queue), 256)
	defer l.Close()
	far, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		defer far.Close()
		tls.Client(helloOnly{far}, &tls.Config{InsecureSkipVerify: true, MaxVersion: tls.VersionTLS12}).Handshake()
		const handshake, certificate = 22, 11
		record := append([]byte{handshake, 3, 3, 0x40, 0, certificate, 3, 0xff, 0xff}, make([]byte, 1<<14-4)...)
		far.Write(bytes.Repeat(record, 4))
		far.(*net.TCPConn).CloseWrite()
		io.Copy(io.Discard, far)
	}()
	near, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	if _, err := near.Read(make([]byte, 1)); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || err == nil {
		t.Errorf("it read all of 64 KiB, and waited for more: %v", err)
	}
}

// helloOnly ends a client's handshake after its first message.
type helloOnly struct{ net.Conn }

func (helloOnly) Read([]byte) (int, error) { return 0, io.EOF }

func TestEachOfTwoThousandTenantsKeepsTwoConnectionsOfHTTP2(t *testing.T) {
	const tenants = 2000
	budget := quota.NewSparingBudget(limit.TenantBytes, tenants+1)
	l := NewListener(nil, nil, budget, new(turns.Queue), 1<<16).(*listener)
	adopt := func(tenant int) *conn {
		socket, _ := net.Pipe()
		c := l.open(socket, 0)
		c.adopt(fmt.Sprint(tenant), httptest.NewRecorder(), &http.Request{ProtoMajor: 2})
		return c
	}
	for tenant := range tenants {
		adopt(tenant).Close()
		adopt(tenant)
		if adopt(tenant); l.strangersHold > 0 {
			t.Fatalf("tenant %d is left among the strangers, whose connections are closed to make room", tenant)
		}
	}
	for tenant := range tenants / 2 {
		adopt(tenant)
		if adopt(tenant); l.strangersHold > 0 {
			t.Fatalf("tenant %d has no room for the connections of a second lane", tenant)
		}
	}
	before := budget.Used()
	if adopt(0); budget.Used()-before != limit.HTTP2ConnBytes {
		t.Error("a tenant's fifth connection is not charged in full")
	}
}
