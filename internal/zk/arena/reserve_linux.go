package arena

import (
	"fmt"
	"syscall"
)

const regionSize = 1 << 30

func reserve(size int) []byte {
	b, err := syscall.Mmap(-1, 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON)
	if err != nil {
		panic(fmt.Sprintf("arena: out of memory for %d bytes: %v", size, err))
	}
	_ = syscall.Madvise(b, syscall.MADV_HUGEPAGE) // small pages are only slower
	return b
}

func unreserve(b []byte) {
	if err := syscall.Munmap(b); err != nil {
		panic("arena: " + err.Error())
	}
}

// discard gives pages back to the system, and leaves them mapped.
func discard(b []byte) {
	_ = syscall.Madvise(b, syscall.MADV_DONTNEED) // it fails only for pages that are locked in
}
