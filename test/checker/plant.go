//go:build linux

package main

type plantCmd struct{}
