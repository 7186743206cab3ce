package prover

import (
	"bytes"
	"net/http"
	"runtime"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
)

func TestAPeerThatDoesNotReadItsBoundariesHoldsNoMemory(t *testing.T) {
	const calls, size = 16, 6 << 20
	var holder boundaries
	holder.init(1 << 30)
	ref, codes := proverapi.BoundaryRef{Batch: "b"}, bytes.Repeat([]byte{1, 2, 3}, size/3)
	holder.held.put(ref, codes)
	mux, ended := http.NewServeMux(), make(chan struct{}, calls)
	proverapi.BoundaryCall.Handle(mux, holder.serve)
	limited := limitCallers(mux)
	peer := newNode(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		limited.ServeHTTP(w, r)
		ended <- struct{}{}
	}))
	heap := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}

	before := heap()
	for range calls {
		url := "https://" + peer.scheduler.Addr + proverapi.BoundaryCall.Path
		defer must(peer.credentials.Client(peer.scheduler).Post(url, "", bytes.NewReader(codec.Marshal(ref)))).Body.Close()
	}
	if held := heap() - before; held > calls*size/2 {
		t.Errorf("the replies hold %d MiB", held>>20)
	}
	for range calls {
		select {
		case <-ended:
		case <-time.After(time.Minute):
			t.Fatal("a reply is still waiting to be read")
		}
	}
	get, reader := proverapi.BoundaryCall, newNode(t, mux)
	get.MaxReply = size + 16
	if got, err := get.Call(t.Context(), reader.credentials, reader.scheduler, &ref); err != nil || !bytes.Equal(*got, codes) {
		t.Error("a peer that reads does not get the boundary:", err)
	}
}
