// Package mockstamps stands in for the tmpfs of a simulated core's machine.
package mockstamps

import (
	"zuhra.academy/classroom/internal/core"
	"zuhra.academy/classroom/internal/link"
)

// Stores outlives the core's process. Its zero value is empty.
type Stores struct{ states map[link.ClassRoute][]byte }

// OpenStore implements core.Config.OpenStampStore.
func (s *Stores) OpenStore(route link.ClassRoute) core.StampStore {
	if s.states == nil {
		s.states = map[link.ClassRoute][]byte{}
	}
	return store{s.states, route}
}

type store struct {
	states map[link.ClassRoute][]byte
	route  link.ClassRoute
}

func (s store) Load() []byte { return s.states[s.route] }

func (s store) Save(state []byte) { s.states[s.route] = state }

func (s store) Remove() error {
	delete(s.states, s.route)
	return nil
}
