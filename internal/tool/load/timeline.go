package load

import (
	"math"
	"time"
)

const periodLength = 5 * time.Second

// A Period is five seconds of a run. Unlike quantiles, periods can be added up: over
// any part of a run, and over generators that were started together.
type Period struct {
	// These count the requests that arrived in it. Latencies is of those that were
	// verified, by tenths of a second, rounded up.
	Offered   int         `json:"offered"`
	Refused   int         `json:"refused"`
	Latencies map[int]int `json:"latencies,omitempty"`
	// Results counts those that were verified in it, whenever they arrived.
	Results int `json:"results"`
}

func timeline(records []record) (periods []Period) {
	at := func(t time.Duration) *Period {
		for len(periods) <= int(t/periodLength) {
			periods = append(periods, Period{Latencies: map[int]int{}})
		}
		return &periods[t/periodLength]
	}
	for _, r := range records {
		p := at(r.arrival)
		switch p.Offered++; r.fate {
		case refused:
			p.Refused++
		case verified:
			p.Latencies[int(math.Ceil(10*r.latency.Seconds()))]++
			at(r.arrival+r.latency).Results++
		}
	}
	return periods
}
