package capacity

import (
	"os"
	"strings"
)

var zzOn = os.Getenv("ZZON")

func On(s string) bool { return strings.Contains(zzOn, s) }

func (f *Forecast) ZZTotal() float64 { return f.Pool.total }
func (f *Forecast) ZZLead() float64  { return f.lead }
