package intake

import (
	"context"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// sweeping is stores that drop an upload as soon as they may.
type sweeping struct {
	store.Store
	mu   sync.Mutex
	last time.Time
}

func (s *sweeping) BeginUpload(context.Context, string) (store.Upload, error) {
	s.last = time.Now()
	return store.Upload{Number: 1}, nil
}

func (s *sweeping) PutPiece(context.Context, store.Upload, []byte) (store.Digest, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.last) > store.UploadPatience {
		return store.Digest{}, store.ErrUploadGone
	}
	s.last = time.Now()
	return store.Digest{}, nil
}

func TestAnUploadOutlastsALineThatTakesMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		body, link := io.Pipe()
		go func() {
			defer link.Close()
			for _, b := range []byte(`{"id":"a","inputs":[{"name":"x","shape":[1,1],"datatype":"FP32","data":[1]}],"model":"m"}`) {
				time.Sleep(5 * time.Second)
				link.Write([]byte{b})
			}
		}()
		u := &upload{in: &Intake{Stores: &sweeping{}, Slack: func() time.Duration { return 0 }}, card: cardOfOneValue(t), Job: &Job{
			ModelName: "m", Body: body, Parse: parseSalted, CheckToken: func() error { return nil },
			Charge: new(quota.NewBudget(1<<30, 1).Charge("alice")), Parsing: semaphore.NewWeighted(1 << 20),
		}}
		u.begin(t.Context())
		if err := u.read(t.Context()); err != nil || len(u.pieces) != 1 {
			t.Errorf("the job has %d pieces: %v", len(u.pieces), err)
		}
	})
}

func parseSalted(line []byte) (*receipt.Request, error) {
	return receipt.ParseRequest(append([]byte(`{"parameters": {"salt": "00"}, `), line[1:]...))
}
