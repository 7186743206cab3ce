package vault

import (
	"fmt"
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

func TestTheSwitchesOfManyNamesAreEachLoggedOnce(t *testing.T) {
	ctx, below, _ := start(t)
	v, active := New(below, NoMaster), store.Active{}
	for i := range 9000 {
		active[fmt.Sprintf("%0128d", i)] = store.Version{Since: 1<<40 + int64(i)}
	}
	for range 2 {
		if err := v.logSwitches(ctx, active); err != nil {
			t.Fatal(err)
		}
	}
	if head := must(v.Head(ctx)); head != 1 {
		t.Errorf("the log has %d segments", head)
	}
}
