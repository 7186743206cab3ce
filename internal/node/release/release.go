// Package release says which release this is, and which others it works with.
//
// It promises that two nodes come to the same verdict on each other, and that a refusal names both releases. It imports
// nothing of the project.
package release

import (
	"fmt"
	"strings"

	"golang.org/x/mod/semver"
)

const (
	// Current is this binary's release. It is also that of python/pyproject.toml, web/npm/package.json and the chart, and the first in CHANGELOG.md.
	Current = "0.3.1"
	// Oldest is the first release whose nodes may run beside this one's.
	Oldest = "0.3.1"
	// Span is what a node tells its peers of both.
	Span = Oldest + " " + Current
	// Silent is the only release that tells them nothing.
	Silent = "0.1.0"
	// WidestSpan is what `store migrate --prepare` tells the old cluster.
	WidestSpan = Silent + " " + Current
)

// Check returns an error unless this release works with a peer that has sent the given Span.
func Check(peer, span string) error {
	if span == Span {
		return nil
	}
	oldest, current, _ := strings.Cut(span, " ")
	if span == "" {
		oldest, current = Silent, Silent
	}
	if semver.Compare("v"+current, "v"+Oldest) < 0 || semver.Compare("v"+Current, "v"+oldest) < 0 {
		return fmt.Errorf("%s has release %.32s, which can't run beside %s: "+
			"stop every node, run `sliceproof store migrate` with the later release, and start them all with that (docs/guides/upgrading.md)", peer, current, Current)
	}
	return nil
}
