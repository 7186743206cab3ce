package edge

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sync/semaphore"

	"github.com/sliceproof/sliceproof/internal/base/turns"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
)

// The handlers stand still, as they do while the stores elect a leader, and each tenant sends all that its window allows.
func TestCheapConnectionsShareOneBoundOnWhatTheyHold(t *testing.T) {
	const tenants, pool, frame = 40, 1 << 20, 16 << 10
	synctest.Test(t, func(t *testing.T) {
		p, resume := &port{arrivals: make(chan net.Conn)}, make(chan struct{})
		l := NewListener(p, nil, quota.NewBudget(limit.TenantBytes, 2000), &turns.Queue{Cores: 1, Yield: func() {}}, 1<<16).(*listener)
		l.backlogs = semaphore.NewWeighted(pool)
		var taken, read atomic.Int64
		server := NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			<-resume
			if Settle(r); r.Method == http.MethodPut {
				n, _ := io.Copy(io.Discard, r.Body)
				read.Add(n)
			}
		}), func(r *http.Request) string { return r.URL.Path }, slog.New(slog.DiscardHandler))
		go server.Serve(l)
		for tenant := range tenants {
			var head bytes.Buffer
			method := []string{http.MethodPut, http.MethodPost}[tenant%2]
			for name, value := range map[string]string{":method": method, ":scheme": "http", ":path": fmt.Sprint("/", tenant)} {
				hpack.NewEncoder(&head).WriteField(hpack.HeaderField{Name: name, Value: value})
			}
			c := p.dial(0)
			go func() {
				io.WriteString(c, http2.ClientPreface)
				frames := http2.NewFramer(c, nil)
				frames.WriteSettings()
				frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: head.Bytes(), EndHeaders: true})
				for left := limit.HTTP2Window; left > 0 && frames.WriteData(1, left == frame, make([]byte, frame)) == nil; left -= frame {
					taken.Add(frame)
				}
			}()
		}
		if time.Sleep(time.Second); taken.Load() > pool {
			t.Errorf("the server holds %d bytes of bodies", taken.Load())
		}
		close(resume)
		if time.Sleep(time.Second); read.Load() != tenants/2*limit.HTTP2Window || !l.backlogs.TryAcquire(pool) {
			t.Errorf("the handlers read %d bytes, or the pool was not given back", read.Load())
		}
		server.Close()
		time.Sleep(time.Second) // for what is asleep to end
	})
}
