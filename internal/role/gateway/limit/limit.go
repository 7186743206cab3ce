// Package limit has a gateway's bounds on memory, sizes and times, in one place so that they can be added up.
//
// It promises that the bounds can all be reached at once within a gateway's memory.
package limit

// A gateway shares itself among its callers, so that a flood delays only its sender.
//
// Memory. Half of the tenants' memory is reserved for them in equal parts, and one may take up to 160 MiB of the rest. When the
// connections that have shown no token have used up theirs, the busiest addresses' oldest are closed, or their new ones wait
// unread.
//
// Cores. Callers take turns. In a flood the gateway's own work keeps about half of its cores, and the tenants share the rest
// equally. Callers with no token get at most half of that rest, and addresses that a tenant has called from don't wait behind the
// others. A gateway that is refusing over 100 calls a second may answer 429 to a malformed submission.

import "time"

// A gateway's 2 GiB are divided once, here, so that its bounds hold all at the same time.
//
// The collector can't see the program's text or the sockets' buffers, so HeapBytes leaves room for those. The rest are parts of the heap.
const (
	HeapBytes = 1600 << 20

	TenantBytes   = 512 << 20 // the tenants' connections, calls, bodies and answers, in any protocol, and their jobs' uploads
	StrangerBytes = 160 << 20 // the connections that no tenant pays for
	BacklogBytes  = 128 << 20 // what the FirstConns hold beyond their charges
	// ParseBytes is for parsing jobs' lines, and the submissions whose tenants have no room for that.
	ParseBytes = MaxSubmission * ParsedPerByte

	CardCacheBytes    = 16 << 20
	LineIndexBytes    = 8 << 20
	SegmentCacheBytes = 256 << 20
	HeldSegmentBytes  = 128 << 20 // of those that long answers are being made of, which may have left that cache
	InLineReadBytes   = 16 << 20  // of the in-line segments that are being read

	// otherBytes are the log's caches, the lobby, and package results' outlines, announcements and latest statuses.
	otherBytes = (32 + 4 + 4 + 4 + 4) << 20

	// What is left is for the collector, and for the sixteen ordinary segments at most that are being read, verified or disclosed.
	// This does not compile if the parts leave less than 128 MiB.
	_ uint = HeapBytes - 128<<20 - TenantBytes - StrangerBytes - BacklogBytes - ParseBytes - MaxManifest -
		CardCacheBytes - LineIndexBytes - SegmentCacheBytes - HeldSegmentBytes - InLineReadBytes - otherBytes
)

// What each thing is charged, besides the bytes of its headers and body.
const (
	// ParsedPerByte allows for copies of a body, and for a value in every two bytes while the list of them grows.
	ParsedPerByte = 16
	// OutputBytes is what one value of an answer takes while that is made: as a number, in a list of all the rows', and as text.
	OutputBytes = 64

	CallBytes = 20 << 10 // a goroutine's stack, a request and its answer's buffer
	ConnBytes = 64 << 10 // two goroutines, the buffers of TLS and HTTP, and a head that is being read
	// An HTTP/2 connection may also hold a window of unread bodies, and MaxUnpaid streams.
	HTTP2Window    = 256 << 10
	HTTP2ConnBytes = 512 << 10
	// Beyond about 300 tenants no reserve could hold that. Each then has its FirstConns for ConnBytes, as many as the Go client
	// keeps. Those share BacklogBytes. The SureConns among them, which one lane needs, may take the room that is kept for brief
	// calls, up to MaxSureConns in all.
	FirstConns, SureConns, MaxSureConns = 4, 2, 4096
)

// The bounds of one call. docs/reference/api.md repeats these.
const (
	MaxBody = 1 << 20 // one request, after any decompression
	// A submission that states its length and is not compressed may be longer, as an image's is.
	MaxSubmission = 8 << 20
	// An infer call has at most MaxRows rows, whose results have at most MaxOutputs values in all.
	MaxRows     = 1024
	MaxOutputs  = 1 << 20
	MaxModel    = 32 << 30
	MaxManifest = 64 << 20
	// MaxDrained is how much of a refused body is read, so that its sender gets to see the refusal.
	MaxDrained = 1 << 30
	MaxHeaders = 8 << 10
	// Each line of a head takes over a hundred bytes once parsed, however short it is.
	MaxHeadLines = 100

	// MaxTLSRead allows for a handshake, and for the longest record after it.
	MaxTLSRead = 32 << 10

	// MaxLobby bounds the new connections that wait to be let in. Each takes about 500 bytes of the heap.
	MaxLobby = 8192
	// FirstCallTime is how long one from a tenant's address may take to show a token, before the next from there takes its place.
	FirstCallTime = 2 * time.Second

	// MaxUnpaid bounds the streams of one HTTP/2 connection that no tenant is paying for.
	MaxUnpaid = 4
	// UnpaidTime is how long a connection may stay at that bound before it is closed.
	UnpaidTime = 5 * time.Second
	// In a flood, a submission of up to ShortBody waits unpaid for room, for RoomTime. MaxUnpaid of those leave half a window.
	RoomTime, ShortBody = UnpaidTime - time.Second, HTTP2Window / 2 / MaxUnpaid

	HeaderTime = 10 * time.Second
	BodyTime   = 20 * time.Second // for each BodyStep bytes
	BodyStep   = 64 << 10
	WriteTime  = 30 * time.Second // for each WriteStep bytes
	WriteStep  = 16 << 10         // which is small, because many answers may share one slow link
	IdleTime   = 2 * time.Minute
	UploadTime = 30 * time.Minute
	MaxWait    = 10 * time.Minute
)

// About how much of a core's time each thing takes. Callers take turns by these (package turns).
const (
	OpenWork     = 100 * time.Microsecond // to begin to serve a connection, and to close it
	CallWork     = 150 * time.Microsecond
	OutcomeWork  = 50 * time.Microsecond // one of many in an answer, with its evidence
	ReadWork     = 10 * time.Microsecond
	WriteWork    = 30 * time.Microsecond
	FrameWork    = 3 * time.Microsecond
	ByteWork     = 15 * time.Nanosecond  // to receive and parse
	CodeWork     = 100 * time.Nanosecond // to hash one for an input commitment
	SentByteWork = 1 * time.Nanosecond
)

// PutsPerCore bounds the PUTs that a gateway is working on, to about a second of work. Memory alone would allow
// a queue that outlasts StoreTime, and all the work that went into a call that times out is lost.
const PutsPerCore = 1024

// PutsPerJob is how many PUTs an upload counts for at a starved gateway, which then takes one job for each core.
const PutsPerJob = PutsPerCore / 16

// StoreTime is how long a caller is kept waiting for the stores before a 503. It outlasts an election among them.
const StoreTime = 8 * time.Second

// ReasonValues is how many values of OutputBytes a result's top reasons count for, given the names of all the model's.
func ReasonValues(names []string) (values int) {
	const top, escaped = 3, 16 // infer escapes a name twice, and makes two copies of that
	for _, name := range names {
		values = max(values, top*(1+(escaped*len(name)+OutputBytes-1)/OutputBytes))
	}
	return values
}
