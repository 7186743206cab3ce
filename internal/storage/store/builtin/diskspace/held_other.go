//go:build !unix

package diskspace

// held says that the ballast is there, so that none is made. Nodes are supported only on Unix.
func held(string) int64 { return ballast }
