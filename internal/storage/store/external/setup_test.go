package external_test

import (
	"fmt"
	"io"
	"net"
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/test/checker/servers"
)

// Every other connection gets no answer, as from a server that is very busy.
func TestSettingUpOutlastsASlowLogin(t *testing.T) {
	t.Parallel()
	config, link := newConfig(t, shared.Primary), must(net.Listen("tcp", "127.0.0.1:0"))
	defer link.Close()
	go func() {
		for slow := true; ; slow = !slow {
			near, err := link.Accept()
			if err != nil {
				return
			}
			defer near.Close()
			if slow {
				continue
			}
			if far, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", shared.Primary.Port)); err == nil {
				go func() { defer far.Close(); io.Copy(far, near) }()
				go io.Copy(near, far)
			}
		}
	}()
	config.External.Database = servers.URL(config.Cluster, servers.Database{Host: "127.0.0.1", Port: link.Addr().(*net.TCPAddr).Port})
	s := open(t, config)
	if err := s.Found(t.Context()); err != nil {
		t.Error(err)
	}
	if err := load(t.Context(), s, &store.Contents{Format: store.CurrentFormat}, func(int, int) { s.DropConnections() }); err != nil {
		t.Error("a restore:", err)
	}
}
