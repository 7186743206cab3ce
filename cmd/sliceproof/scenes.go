package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

const (
	national    = "exchange=200 tenants=2000 zones=a,b,c gateways=3 provers=6 target-latency=4s burst=1 faults=stall=0.005,hold=120s "
	averageHour = national + "rate=500 standard=0.3 in-files=0.3 "
	peak        = national + "rate=10000 standard=0.1 in-files=0.2 bulk=0.5 "
	inLine      = "in-line=6 model=large beside-target=2s job-lines=1000 zones=a,b,c gateways=3 provers=6 rate=300 burst=1 duration=1m warm-up=10s " +
		"target-latency=1s faults=stall=0.005,hold=120s "
	// Of every 100 requests of a day, 24 are in line and the others go to the 60M model. The steps are a night, a morning, a day with
	// two reclaims and then without, a surge's rise and its peak, and an evening.
	day = "rate=24,160,160,160,160,2400,2400,160 hours=8,0.25,0.125,0.125,15,0.125,0.125,0.25 beside=live=6,standard=10,files=20,bulk=40 " +
		"ramp=true duration=40s warm-up=30s autoscale=true full-cores=160 job-lines=500 reclaim=50%@85s+30s,50%@125s+15s " + inLine
	backlog = "rate=160 beside=live=40,standard=67,files=134,bulk=20268 full-cores=160 prover-cores=8 duration=90s job-lines=5000 " + inLine
)

// scenes are the defaults that --scene gives to other flags. Only bench has those that lay out a cluster and break it.
var scenes = map[scene]string{
	"average-hour": averageHour,
	"peak":         peak,
	"zone-lost":    peak + "kill=zone-a@1m",
	"zone-silent":  peak + "freeze=zone-a@1m",
	"in-line":      inLine,
	"region-lost":  inLine + "round-trips=30ms,50ms,70ms lose-region=power@20s",
	"notes":        "model=notes beside=live=2.5,files=2.5 beside-target=10s job-lines=50 " + inLine, // The first setting of a flag counts.
	"day":          day,
	"backlog":      backlog,
	"rollouts":     averageHour + "rollouts=12 restart=all@30s+5s",
}

type scene string

// BeforeResolve is called by kong once the command line has been read, and before any default is taken.
func (scene) BeforeResolve(ctx *kong.Context, path *kong.Path) error {
	settings, ok := scenes[ctx.FlagValue(path.Flag).(scene)]
	if !ok {
		return fmt.Errorf("--scene must be one of %s", slices.Sorted(maps.Keys(scenes)))
	}
	ctx.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		for setting := range strings.FieldsSeq(settings) {
			if value, ok := strings.CutPrefix(setting, flag.Name+"="); ok {
				return value, nil
			}
		}
		return nil, nil
	}))
	return nil
}
