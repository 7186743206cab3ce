// Package pages serves the pages of package web. It promises that no other site can frame them.
package pages

import (
	"net/http"
	"path"

	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/web"
)

// Home sends the page that leads to the others.
func Home(c *call.Call) error { return send(c, web.Home()) }

// Admin sends the operator's page, which holds no data until it is given the admin's token.
func Admin(c *call.Call) error { return send(c, web.Admin()) }

// Verify sends the page that checks a receipt in the browser.
func Verify(c *call.Call) error {
	page, err := web.Verify()
	if err != nil {
		return problem.New(problem.NotFound, "%v", err)
	}
	return send(c, page)
}

// WithoutSlash leads to a page from its address with a slash at the end. It does so by a relative address, which holds below a proxy's prefix too.
func WithoutSlash(c *call.Call) error {
	c.W.Header().Set("Location", "../"+path.Base(c.R.URL.Path))
	return c.Send(http.StatusPermanentRedirect, "text/plain", nil)
}

func send(c *call.Call, page []byte) error {
	// A page carries the rest of its policy itself, but this part must be a header.
	c.W.Header().Set("Content-Security-Policy", "frame-ancestors 'none'")
	return c.Send(http.StatusOK, "text/html; charset=utf-8", page)
}
