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
	for _, name := range s.Classes {
		v.requireClassName(path+".classes", name)
	}
}
