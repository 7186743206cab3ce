//go:build !linux

package arena

func reserve(size int) []byte { return make([]byte, size) }

func unreserve([]byte) {}
