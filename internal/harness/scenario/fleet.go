package scenario

import (
	"fmt"
	"time"
)

const maxEnrolledRelaysPerRegion = 2000

// FleetStep starts relays with a join token, or stops them with SIGTERM. Only real processes carry it out, and T23 has its rows.
type FleetStep struct {
	At time.Duration `yaml:"at"`
	// RelaysPerRegion is the number of enrolled relays in each region after the step.
	RelaysPerRegion int `yaml:"enrolled_relays_per_region"`
}

func (v *validator) validateFleet() {
	var earliest time.Duration
	for index, step := range v.scenario.Fleet {
		path := fmt.Sprintf("fleet[%d]", index)
		requireRange(v, path+".at", step.At, earliest, v.scenario.Duration-time.Second)
		requireRange(v, path+".enrolled_relays_per_region", step.RelaysPerRegion, 0, maxEnrolledRelaysPerRegion)
		earliest = step.At + time.Second
	}
}
