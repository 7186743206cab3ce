package cluster

import "github.com/sliceproof/sliceproof/internal/durable"

// TempPrefix is durable.TempPrefix.
const TempPrefix = durable.TempPrefix

// These are the functions of package durable.
var (
	WriteFile = durable.WriteFile
	MakeDir   = durable.MakeDir
	SyncDir   = durable.SyncDir
)
