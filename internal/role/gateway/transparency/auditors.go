package transparency

import (
	"context"
	"fmt"
	"net/http"
	"strconv"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// maxDisclosing bounds the segments that are in memory before any caller has been charged for them.
const maxDisclosing = 4

// Tile sends a tile of the log's hashes, or a bundle of its entries.
func (h *Handler) Tile(c *call.Call) error {
	tile, size, err := logproof.ParseTilePath("tile/" + c.R.PathValue("level") + "/" + c.R.PathValue("index"))
	if err != nil {
		return problem.New(problem.NotFound, "that is no tile's path")
	}
	if err := h.needSize(c, uint64(size)); err != nil {
		return err
	}
	return h.sendFromLog(c, "application/octet-stream", false, func(ctx context.Context) ([]byte, error) { return h.Log.Tile(ctx, tile) })
}

// Segment sends one segment with its keys. It passes by the cache, which an audit would only empty.
func (h *Handler) Segment(c *call.Call) error {
	number, err := strconv.ParseUint(c.R.PathValue("number"), 10, 63)
	if err != nil || number == 0 {
		return problem.New(problem.Invalid, "number: segments are numbered from 1")
	}
	if err := h.needSize(c, number); err != nil {
		return err
	}
	answer, err := h.disclose(c, number)
	if err != nil {
		return err
	}
	return c.Send(http.StatusOK, "application/cbor", answer)
}

// Expiry sends the number of the segment that has the last notice of an expiry, or 0. An audit needs nothing that has expired.
func (h *Handler) Expiry(c *call.Call) error {
	return h.sendFromLog(c, plainText, true, func(ctx context.Context) ([]byte, error) {
		ring, err := h.Keyring(ctx, store.LatestKeyring)
		return fmt.Appendln(nil, ring.Notices[store.OfExpiry]), err
	})
}

func (h *Handler) disclose(c *call.Call, number uint64) ([]byte, error) {
	ctx, cancel := c.StoreContext()
	defer cancel()
	if err := h.disclosing.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer h.disclosing.Release(1)
	d, err := h.Disclose(ctx, number)
	if err != nil {
		return nil, err
	}
	answer := codec.Marshal(d)
	return answer, c.Hold(len(answer))
}

// needSize refuses a call for more than the log has.
func (h *Handler) needSize(c *call.Call, size uint64) error {
	if err := h.Results.Reach(c.R.Context(), size); err != nil || size <= h.Results.Head() {
		return err
	}
	return problem.New(problem.NotFound, "the log has only %d entries", h.Results.Head())
}
