package scenario

import (
	"slices"
	"time"
)

// Surge names the interval from a trigger of T20 until its effects have ended. It causes nothing itself.
type Surge struct {
	Name  string        `yaml:"name"`
	At    time.Duration `yaml:"at"`
	Until time.Duration `yaml:"until"`
	// Classes lists the classes that the trigger concerns, by default all. The others are its bystanders.
	Classes []string `yaml:"classes"`
	// IsOverload says that the relays have more viewers than they can serve, so that T21 applies too.
	IsOverload bool `yaml:"overload"`
	// ServedFrom, if positive, is the time from which the relays have audio for all viewers, so that no wait excuses a frame.
	ServedFrom time.Duration `yaml:"served_from,omitempty"`
}

// AffectsClass reports whether the trigger concerns the class with this name.
func (s *Surge) AffectsClass(name string) bool {
	return len(s.Classes) == 0 || slices.Contains(s.Classes, name)
}

func (v *validator) validateSurge(path string, s *Surge) {
	if s.Name == "" {
		v.reject(path+".name", "a surge needs a name, which labels its rows")
	}
	v.requireTime(path+".at", s.At)
	requireRange(v, path+".until", s.Until, s.At+time.Millisecond, v.scenario.Duration)
	if s.ServedFrom != 0 && !s.IsOverload {
		v.reject(path+".served_from", "%v has no meaning unless overload is true", s.ServedFrom)
	} else if s.ServedFrom != 0 {
		requireRange(v, path+".served_from", s.ServedFrom, s.At, s.Until)
	}
	for _, name := range s.Classes {
		v.requireClassName(path+".classes", name)
	}
}
