package gateway

import (
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/gateway/limit"
)

func TestAModelThatCouldNotBeImportedInTheHeapIsRefused(t *testing.T) {
	h := newHarness(t)
	g := h.start()
	const most = 8 << 20 // more than a connection's buffers hold, so the refusal comes while the client is sending
	g.handlers.models.HeapBytes = most * limit.ImportedPerByte
	admin, err := client.New(client.Config{Gateways: []string{"http://" + g.addr}, Token: h.AdminToken})
	h.must(err)
	defer admin.Close()
	for size, want := range map[int]string{most - 1024: "manifest: ", most + 1: "GOMEMLIMIT of at least 33MiB"} {
		_, err := admin.Publish(t.Context(), "fraud", []byte("not a manifest"), make([]byte, size))
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("a file of %d bytes got %v, want %q", size, err, want)
		}
	}
}
