package migrate

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

func TestEveryEndedJobIsFiledHoweverLongThatTakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		left := 1_000_000
		err := untilNone(t.Context(), func(ctx context.Context) (int, error) {
			time.Sleep(time.Second)
			filed := min(left, store.MaxFiled)
			left -= filed
			return filed, ctx.Err()
		})
		if err != nil || left > 0 {
			t.Errorf("%d jobs are left: %v", left, err)
		}
	})
}
