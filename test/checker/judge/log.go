package judge

import "github.com/sliceproof/sliceproof/test/checker/history"

// checkLog is part of promise 9: one origin never signs two trees of one size. A restore is no excuse, since
// it must begin a new origin. The clients check the proofs between sizes, which they have to ask for.
func (t *trial) checkLog() {
	type tree struct {
		origin string
		size   int64
	}
	last := map[tree]history.Checkpoint{}
	for _, c := range t.Checkpoints {
		earlier, seen := last[tree{c.Origin, c.Size}]
		if seen && earlier.Root != c.Root {
			t.broke(history.Logged, nil, "%s signed two roots for the size %d, at %s and %s", c.Origin, c.Size, spell(earlier.Span), spell(c.Span))
		}
		last[tree{c.Origin, c.Size}] = c
	}
}
