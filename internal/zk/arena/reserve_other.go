//go:build !linux

package arena

const regionSize = 1 << 27

func reserve(size int) []byte { return make([]byte, size) }

func unreserve([]byte) {}

func discard([]byte) {}
