package gateway

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"
	"weak"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
)

// deafRequests opens streams as an HTTP/2 client that will take no byte of any answer's body.
func deafRequests(streams int, path string, fields ...hpack.HeaderField) []byte {
	out := bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(out, nil)
	framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	start := []hpack.HeaderField{
		{Name: ":method", Value: "GET"}, {Name: ":scheme", Value: "http"},
		{Name: ":authority", Value: "x"}, {Name: ":path", Value: path},
	}
	for i := range streams {
		block.Reset()
		for _, field := range append(start, fields...) {
			encoder.WriteField(field)
		}
		framer.WriteHeaders(http2.HeadersFrameParam{
			StreamID: uint32(2*i + 1), BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true,
		})
	}
	return out.Bytes()
}

// afterAMalformedHead puts one before the requests, on the last possible stream. net/http resets
// that stream and forgets its number, so it still serves the lower ones.
func afterAMalformedHead(requests []byte) []byte {
	start := len(deafRequests(0, ""))
	out := bytes.NewBuffer(bytes.Clone(requests[:start]))
	var block bytes.Buffer
	hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: "Upper-Case", Sensitive: true})
	http2.NewFramer(out, nil).WriteHeaders(http2.HeadersFrameParam{
		StreamID: 1<<31 - 1, BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true,
	})
	return append(out.Bytes(), requests[start:]...)
}

func TestAStrangerCanHoldOnlyAFewStreams(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(1)
	long := hpack.HeaderField{Name: "x", Value: strings.Repeat("x", 2000)}
	var wg sync.WaitGroup
	for name, requests := range map[string][]byte{
		"refusals":          deafRequests(200, "/v1/requests/a"),
		"open calls":        deafRequests(200, "/v2"),
		"redirects":         deafRequests(200, "//x"),
		"forbidden headers": deafRequests(200, "/v2", hpack.HeaderField{Name: "te", Value: "x"}),
		"long headers":      deafRequests(200, "/v2", long, long, long, long, long),
		"a malformed head":  afterAMalformedHead(deafRequests(200, "/v2")),
	} {
		c, err := net.Dial("tcp", g.addr)
		h.must(err)
		defer c.Close()
		go c.Write(requests)
		wg.Go(func() {
			// Each stream that the gateway holds has been sent its answer's head, and no more.
			for held, framer := 0, http2.NewFramer(nil, c); ; {
				frame, err := framer.ReadFrame()
				if err != nil {
					return
				}
				if frame.Header().Type == http2.FrameHeaders {
					held++
				}
				if held > limit.MaxUnpaid {
					t.Errorf("%s: a stranger holds %d streams", name, held)
					return
				}
			}
		})
	}
	g.call(alice, "PUT /v1/requests/a", claim("1")).is(202)
	g.call("", "GET /v2/health/live", "").is(200)
	wg.Wait()
}

func TestATenantsConnectionHoldsManyWaitsAndSurvivesRefusals(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(1)
	g.call(alice, "PUT /v1/requests/a", claim("1")).is(202)
	transport := &http.Transport{Protocols: new(http.Protocols), MaxConnsPerHost: 1}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	get := func(token, path string, want int) {
		r, _ := http.NewRequest("GET", "http://"+g.addr+path, nil)
		r.Header.Set("Authorization", "Bearer "+token)
		response, err := transport.RoundTrip(r)
		if err != nil {
			t.Error(err)
			return
		}
		io.Copy(io.Discard, response.Body)
		response.Body.Close()
		if response.StatusCode != want {
			t.Errorf("%s: %s", path, response.Status)
		}
	}
	const waits = 500
	var wg sync.WaitGroup
	for range waits {
		wg.Go(func() { get(h.Tenants[alice], "/v1/requests/a?wait=600", 200) })
	}
	until(func() bool { return g.resources.Waits.Load() == waits || t.Failed() })
	for i := range 10 * limit.MaxUnpaid {
		get("wrong", fmt.Sprint("/v1/requests/", i), 401)
	}
	h.fail("a")
	wg.Wait()
}

func TestAClosedConnectionIsNotKept(t *testing.T) {
	h := newHarness(t)
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	h.must(err)
	l := watchedListener{inner, make(chan weak.Pointer[net.TCPConn], 1)}
	g := h.startOn(l)
	c, err := net.Dial("tcp", g.addr)
	h.must(err)
	c.Write(deafRequests(1, "/v2"))
	for framer := http2.NewFramer(nil, c); ; {
		frame, err := framer.ReadFrame()
		h.must(err)
		if frame.Header().Type == http2.FrameHeaders {
			break
		}
	}
	c.Close() // with its stream still open
	socket := <-l.accepted
	for start := time.Now(); socket.Value() != nil; time.Sleep(100 * time.Millisecond) {
		runtime.GC()
		if time.Since(start) > limit.IdleTime/2 {
			t.Fatal("the gateway still holds the connection")
		}
	}
}

type watchedListener struct {
	net.Listener
	accepted chan weak.Pointer[net.TCPConn]
}

func (l watchedListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err == nil {
		l.accepted <- weak.Make(c.(*net.TCPConn))
	}
	return c, err
}

func TestAHeadOfCountlessLinesIsNotRead(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(1)
	c, err := net.Dial("tcp", g.addr)
	h.must(err)
	defer c.Close()
	answers := bufio.NewReader(c)
	put := func(headers int) (code int) {
		body := strings.Repeat("\n", 10*limit.MaxHeadLines) + claim("1") // a body's lines don't count
		fmt.Fprintf(c, "PUT /v1/requests/a HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n%sContent-Length: %d\r\n\r\n%s",
			h.Tenants[alice], strings.Repeat("a:\r\n", headers), len(body), body)
		response, err := http.ReadResponse(answers, nil)
		if err != nil {
			return 0
		}
		io.Copy(io.Discard, response.Body)
		return response.StatusCode
	}
	for range 3 {
		if code := put(limit.MaxHeadLines / 2); code != 202 {
			t.Fatalf("an ordinary head got %d", code)
		}
	}
	if code := put(10 * limit.MaxHeadLines); code == 202 {
		t.Error("a head of a thousand lines was read")
	}
}

// rawPut returns the bytes of a submission of Alice's.
func (h *harness) rawPut(id, body string) string {
	return fmt.Sprintf("PUT /v1/requests/%s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", id, h.Tenants[alice], len(body), body)
}

func TestAPipelinedCallsBodyIsNotTakenForAHead(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(1)
	c, err := net.Dial("tcp", g.addr)
	h.must(err)
	defer c.Close()
	io.WriteString(c, h.rawPut("a", claim("1"))+h.rawPut("b", strings.Repeat(" \n", 10_000)+claim("1")))
	answers := bufio.NewReader(c)
	for range 2 {
		response, err := http.ReadResponse(answers, nil)
		h.must(err)
		if text, _ := io.ReadAll(response.Body); response.StatusCode != 202 {
			t.Errorf("a call got %d %s", response.StatusCode, text)
		}
	}
}

func TestACallerMayCloseItsSendingHalf(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(1)
	for i := range 20 {
		c, err := net.Dial("tcp", g.addr)
		h.must(err)
		defer c.Close()
		io.WriteString(c, h.rawPut(fmt.Sprint(i), claim("1")))
		c.(*net.TCPConn).CloseWrite()
		response, err := http.ReadResponse(bufio.NewReader(c), nil)
		if h.must(err); response.StatusCode != 202 {
			t.Fatalf("a call got %d", response.StatusCode)
		}
	}
}
