// Package tensor is shaped arrays of integers, views of them, and sums of
// products of views. Models are written in these terms, and so are the
// statements that prove them.
//
// A shape is that of one request's tensor. An array holds the tensor for every request of a batch, but
// no view can name the request. So the package promises that no sum can mix two requests.
//
// Of the project, the package imports only parallel.
package tensor
