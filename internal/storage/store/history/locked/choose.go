package locked

// This file picks the signer to believe.
//
// Suppose that an intruder has the bucket's keys, and adds a manifest with a ledger of their own. The intruder can't sign it with the
// Writer's key, and can't make it older than the true manifests, since the bucket dates each version. So the manifests are believed
// only if one key has signed them all, or has been endorsed by the others.
//
// Suppose that the intruder has the Writer's machine too, or the cluster, whose every change the Writer copies. Then only the operator
// can know from when on the manifests are bad, and names a time before that.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"
)

var errTwoSigners = errors.New("the bucket has manifests that another key has signed")

// choose returns the latest finished manifest of the signer who wrote last. Unless asOf is zero, it reads nothing that was written later,
// since an intruder can write an object that the bucket will give to nobody else.
func (l *listing) choose(ctx context.Context, asOf time.Time) (chosen *candidate, _ error) {
	inTime := func(t time.Time) bool { return asOf.IsZero() || !t.After(asOf) }
	writtenInTime := func(c *candidate) bool { return inTime(c.Written) }
	fits := func(m *manifest) bool { return !m.Unfinished && inTime(m.Taken) } // the bucket's dates may have only whole seconds
	var heirs succession
	last, err := l.find(ctx, slices.Backward(l.candidates), writtenInTime, fits)
	if last != nil {
		heirs, err = l.succession(ctx, writtenInTime)
	}
	if last != nil && err == nil {
		chosen, err = l.latest(ctx, func(c *candidate) bool { return heirs.same(c.by, last.by) && writtenInTime(c) }, fits)
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w. If that lasts, name an earlier time with --as-of", err)
	case chosen == nil && !asOf.IsZero() && len(l.candidates) > 0:
		return nil, fmt.Errorf("the bucket has no finished backup from before %s. Its oldest manifest is of %s", stamp(asOf), stamp(l.candidates[0].Written))
	case chosen == nil:
		return nil, fmt.Errorf("the bucket has no finished backup: %w", fs.ErrNotExist)
	}
	second, err := l.secondSigner(ctx, heirs, writtenInTime)
	if err != nil || second == nil {
		return chosen, err
	}
	if l.noteMeddling(second.Written); asOf.IsZero() {
		return nil, fmt.Errorf("%w, from %s on. If that may have been an intruder, name an earlier time with --as-of. "+
			"If you have changed the folder that `backup` runs from, name the present time", errTwoSigners, stamp(second.Written))
	}
	return chosen, nil
}

// secondSigner returns the first manifest of another signer than the oldest has, or nil. Whichever of the two is the true one, all was well until then.
func (l *listing) secondSigner(ctx context.Context, heirs succession, among func(*candidate) bool) (*candidate, error) {
	first, err := l.find(ctx, slices.All(l.candidates), among, always)
	if first == nil {
		return nil, err
	}
	return l.find(ctx, slices.All(l.candidates), func(c *candidate) bool { return !heirs.same(c.by, first.by) && among(c) }, always)
}

// A succession has the signers that each signer's manifests show to have endorsed it.
type succession map[signer][]signer

// same reports whether two signers are one Writer's keys.
func (s succession) same(a, b signer) bool {
	for heir, earlier := range s {
		if (a == heir || slices.Contains(earlier, a)) && (b == heir || slices.Contains(earlier, b)) {
			return true
		}
	}
	return a == b
}

// succession reads each signer's last manifest, since a Writer carries its endorsements on.
func (l *listing) succession(ctx context.Context, among func(*candidate) bool) (succession, error) {
	s := succession{}
	for _, c := range slices.Backward(l.candidates) {
		if _, known := s[c.by]; known || !among(c) {
			continue
		}
		if m, err := l.read(ctx, c); err != nil {
			return nil, err
		} else if m != nil {
			s[c.by] = endorsers(c.by, m.Endorsements)
		}
	}
	return s, nil
}
