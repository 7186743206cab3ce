package report

import (
	"math"
	"time"
)

// growthMemory is the time over which the archive's growth is averaged.
const growthMemory = 10 * time.Minute

// growth is the bytes that have been stored since first, each batch counting for less as it ages.
type growth struct {
	bytes       float64
	first, last time.Time
}

func (g *growth) add(now time.Time, bytes int) {
	if bytes == 0 {
		return
	}
	if g.first.IsZero() {
		g.first = now
	}
	g.bytes, g.last = g.bytes*fade(now.Sub(g.last))+float64(bytes), now
}

func (g *growth) perDay(now time.Time) int64 {
	observed := growthMemory.Hours() * (1 - fade(max(now.Sub(g.first), time.Minute)))
	return int64(24 * g.bytes * fade(now.Sub(g.last)) / observed)
}

func fade(age time.Duration) float64 { return math.Exp(-float64(age) / float64(growthMemory)) }
