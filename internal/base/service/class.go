// Package service is the classes of service, and the terms in which work asks to be admitted.
//
// It promises that a class's number and name never change, since both are stored. It imports nothing of the project.
package service

import (
	"fmt"
	"slices"
)

// A Class says how soon a request is due. A lower one is more urgent.
type Class uint8

const (
	// Live work is due in the target latency. It is the zero value, so a record with no class is live.
	Live Class = iota
	// Standard work is due in the deadline.
	Standard
	// Bulk work is due when its job says, and waits for the others.
	Bulk
	// Classes is their number.
	Classes
)

var names = [Classes]string{"live", "standard", "bulk"}

// Parse returns the class of that name.
func Parse(name string) (Class, error) {
	i := slices.Index(names[:], name)
	if i < 0 {
		return 0, fmt.Errorf("must be live, standard or bulk, and not %.40q", name)
	}
	return Class(i), nil
}

func (c Class) String() string {
	if c >= Classes {
		return fmt.Sprint("class ", uint8(c))
	}
	return names[c]
}

// MarshalText writes the class's name.
func (c Class) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText undoes MarshalText.
func (c *Class) UnmarshalText(text []byte) (err error) {
	*c, err = Parse(string(text))
	return err
}
