package sim

import (
	"fmt"
	"math/rand/v2"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/scenario"
	"zuhra.academy/classroom/internal/sim/kernel"
)

func (s *simulation) scheduleFaults() {
	random := s.plan.NewFaultRandom()
	for index := range s.plan.Scenario.Faults {
		fault := &s.plan.Scenario.Faults[index]
		s.kernel.Schedule(fault.At, func() { s.injectFault(fault, random) })
	}
}

func (s *simulation) injectFault(fault *scenario.Fault, random *rand.Rand) {
	var ids []link.NodeID
	for _, state := range fault.Target.SelectNodes(s.cluster.getResponsiveStates(), random) {
		ids = append(ids, state.ID)
	}
	name := fmt.Sprintf("%s at %v", fault.Action, fault.At)
	if len(ids) == 0 {
		s.err = fmt.Errorf("fault %q: no running node matches the target %+v", name, fault.Target)
		return
	}
	s.group.RecordFault(kernel.Origin.Add(fault.At), name, ids)
	s.faults = append(s.faults, fmt.Sprintf("%s: nodes %v", name, ids))
	s.writeLog("fault %s: nodes %v", name, ids)

	end := fault.At + fault.Duration
	for _, id := range ids {
		n := s.cluster.nodes[id-1]
		switch fault.Action {
		case scenario.ActionKill:
			n.process.Kill()
		case scenario.ActionRestart:
			n.process.Kill()
			s.kernel.Schedule(end, func() {
				if err := s.cluster.startNode(n); err != nil {
					s.err = err
				}
			})
		case scenario.ActionPause:
			n.process.Pause()
			s.kernel.Schedule(end, n.process.Resume)
		default:
			s.err = fmt.Errorf("fault %q: the simulator does not implement the action", name)
		}
	}
}
