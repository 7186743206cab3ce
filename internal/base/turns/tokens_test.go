package turns

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/sliceproof/sliceproof/internal/base/service"
)

// In a story, "a2" has the ordinary caller a ask for two tokens, and a capital is an in-line caller. "-a" has the caller leave,
// with its tokens or without. After the colon are the callers that then hold tokens.
func TestTokens(t *testing.T) {
	for name, c := range map[string]struct {
		shared, kept int
		story        string
	}{
		"ordinary work leaves the kept part":         {2, 1, "a1:a b1:ab c1:ab X1:Xab -X:ab -a:bc"},
		"in-line work borrows, and goes first":       {2, 1, "a1:a X1:Xa Y1:XYa b1:XYa Z1:XYa -X:YZa -Y:Zab"},
		"ordinary work does not starve":              {1, 1, "X1:X Y1:XY Z1:XY a1:XY -X:Ya -Y:Za"},
		"the lanes take a single token in turn":      {1, 0, "a1:a b1:a X1:a Y1:a -a:X -X:b -b:Y"},
		"a large ordinary waiter is not passed":      {4, 1, "X3:X a4:X Y1:X -X:Ya"},
		"a large in-line waiter is not passed":       {4, 1, "a2:a X4:a b1:a -a:Xb"},
		"a waiter that leaves lets the next one in":  {4, 1, "a2:a b4:a c1:a -b:ac"},
		"too much is all that the lane may ever get": {2, 1, "a9:a X1:Xa Y9:Xa -a:X -X:Y"},
	} {
		synctest.Test(t, func(t *testing.T) {
			tokens, leave, holding := NewTokens(c.shared, c.kept), map[byte]func(){}, map[byte]chan func(){}
			for step := range strings.FieldsSeq(c.story) {
				if who := step[0]; who == '-' {
					if leave[step[1]](); len(holding[step[1]]) > 0 {
						(<-holding[step[1]])()
					}
				} else {
					ctx, cancel := context.WithCancel(t.Context())
					if who < 'a' {
						ctx = service.WithLane(ctx, service.InLine)
					}
					held := make(chan func(), 1)
					leave[who], holding[who] = cancel, held
					n, _ := strconv.Atoi(step[1:2])
					go func() {
						if release, err := tokens.Take(ctx, n); err == nil {
							held <- release
						}
					}()
				}
				synctest.Wait()
				var holders []byte
				for who, held := range holding {
					if len(held) > 0 {
						holders = append(holders, who)
					}
				}
				if slices.Sort(holders); string(holders) != step[3:] {
					t.Fatalf("%s: at %s the holders are %s", name, step, holders)
				}
			}
		})
	}
}

func TestACallerThatCannotWaitTakesOnlyWhatIsFree(t *testing.T) {
	tokens := NewTokens(1, 1)
	release, _ := tokens.TryTake(service.Ordinary, 1)
	if _, given := tokens.TryTake(service.Ordinary, 1); given {
		t.Fatal("ordinary work took the kept token")
	}
	release()
	if _, given := tokens.TryTake(service.InLine, 2); !given {
		t.Error("the refused caller was given a token later")
	}
}
