//go:build !unix

package scratch

// Free can't measure the disk here, so a full one shows only in a write.
func Free() int64 { return 1 << 60 }
