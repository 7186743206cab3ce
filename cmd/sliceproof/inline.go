package main

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/tool/load"
)

// inLineFlags describe calls whose senders wait for the answer, and other work that competes with those calls.
type inLineFlags struct {
	InLine int `placeholder:"N" help:"In place of one model, generate and publish N trees and small networks. The k-th has a share of 1/k."`
	Sudden int `placeholder:"N" help:"Halfway through, send this many more live requests at one instant."`

	Beside        map[string]float64 `mapsep:"," placeholder:"WAY=RATE,..." help:"With --in-line, also send requests to --model, so many a second in each way: live, standard, files or bulk. They follow the steps of --rate."`
	BesideTarget  time.Duration      `placeholder:"D" help:"That model's target latency. Default: the cluster's."`
	BesideTenants int                `placeholder:"N" help:"Send those from N tenants that send nothing else. By default every tenant sends both."`
}

// addTo gives the traffic its sudden requests, and those beside it.
func (f inLineFlags) addTo(t *load.Traffic) error {
	if min(f.InLine, f.Sudden, f.BesideTenants) < 0 {
		return errors.New("--in-line, --sudden and --beside-tenants can't be negative")
	}
	if len(f.Beside) > 0 && f.InLine == 0 {
		return errors.New("--beside needs --in-line")
	}
	if f.BesideTarget != 0 && f.BesideTarget < service.LeastTarget {
		return errors.New("--beside-target must be at least 500ms")
	}
	for _, way := range slices.Sorted(maps.Keys(f.Beside)) {
		if rate := f.Beside[way]; !slices.Contains(load.Ways(), way) || !(rate > 0 && rate <= 1e6) {
			return fmt.Errorf("--beside takes a positive rate for any of %v, as in live=75,bulk=500", load.Ways())
		}
	}
	t.Sudden, t.Beside, t.BesideTenants = f.Sudden, f.Beside, f.BesideTenants
	return nil
}

// besideGroup is the group of the model that gets the requests of --beside.
const besideGroup = "beside"

// inLineListings are the in-line models, and the named one if any requests are to go to it.
func (f inLineFlags) inLineListings(model string, seed uint64) ([]synth.Listing, error) {
	listings := synth.InLine(f.InLine, seed)
	if len(f.Beside) == 0 {
		return listings, nil
	}
	beside, err := loneListing(model)
	beside.Group = besideGroup
	return append(listings, beside), err
}

// targets gives each group its target latency. Zero is the cluster's.
func (f inLineFlags) targets(inLine time.Duration) map[string]time.Duration {
	return map[string]time.Duration{synth.InLineGroup: inLine, besideGroup: f.BesideTarget}
}
