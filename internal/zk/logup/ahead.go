package logup

import (
	"os"
	"strconv"
	"unsafe"
)

func env(s string) int { n, _ := strconv.Atoi(os.Getenv(s)); return n }

var mode, dist, dstMode = env("MODE"), env("DIST"), env("DST")

type ahead struct {
	at, end uintptr
	x       byte
	n       int
}

//go:nocheckptr
func (a *ahead) touch(n int) {
	if a.at+uintptr(n*64) <= a.end {
		var x byte
		p := *(*unsafe.Pointer)(unsafe.Pointer(&a.at))
		for i := 0; i < n; i += 2 {
			x ^= *(*byte)(unsafe.Add(p, i*64))
			x ^= *(*byte)(unsafe.Add(p, i*64+64))
		}
		a.at += uintptr(n * 64)
		a.x = x
	}
}
func (a *ahead) start(first *strip, all []strip, by int) {
	a.at, a.end = uintptr(unsafe.Pointer(first))+uintptr(by*2048), uintptr(unsafe.Pointer(&all[len(all)-1]))+2048
}
