package lease

import (
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

func slowDisk(t *testing.T, delay time.Duration) {
	writeFile = func(path string, parts ...[]byte) error {
		time.Sleep(delay)
		return durable.WriteFile(path, parts...)
	}
	t.Cleanup(func() { writeFile = durable.WriteFile })
}

func TestRevocationsComeIntoForceWhileTheDiskHangs(t *testing.T) {
	slowDisk(t, time.Hour)
	play(t, func(t *testing.T, stores *fakeStores, start func() (*Holder, func())) {
		h, stop := start()
		time.Sleep(store.LeaseTime) // so a write has begun
		if h.holder() != "acme" {
			t.Error("a new token is not taken")
		}
		stores.lease.Store(&store.Lease{Mark: mark(1), Tokens: revoked})
		time.Sleep(store.LeaseTime)
		if expect(t, h, "a call", true, 0, 0); h.holder() != "" {
			t.Error("the token is still taken")
		}
		began := time.Now()
		if stop(); time.Since(began) > lastSaveTime {
			t.Error("the disk held up the stop for", time.Since(began))
		}
		time.Sleep(10 * time.Hour) // for the writes to end
	})
}

func TestAGatewayThatStopsSavesTheTokensThatCameBehindASlowWrite(t *testing.T) {
	slowDisk(t, 4*renewEvery)
	play(t, func(t *testing.T, stores *fakeStores, start func() (*Holder, func())) {
		h, stop := start()
		time.Sleep(2 * renewEvery)
		stores.lease.Store(&store.Lease{Mark: mark(1), Tokens: revoked})
		time.Sleep(2 * renewEvery)
		if stop(); len(New(h.Config).Tokens.All().Revoked) != 1 {
			t.Error("the revocation was not saved")
		}
	})
}
