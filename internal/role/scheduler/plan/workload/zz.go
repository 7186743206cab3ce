package workload

import (
	"fmt"
	"os"
	"time"
)

var zzFile, _ = os.OpenFile(os.Getenv("ZZ"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)

func ZZ(now time.Time, args ...any) {
	if zzFile != nil {
		fmt.Fprintln(zzFile, append([]any{float64(now.UnixMilli()%1e8) / 1e3}, args...)...)
	}
}
