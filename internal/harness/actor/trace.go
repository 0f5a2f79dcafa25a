package actor

import (
	"cmp"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/link"
)

// This file traces what students on clean links have missed to the nodes that served them. Their own links explain none of it.

// tracedViewerCount viewers with the most missed time keep their whole history.
const tracedViewerCount = 12

// SourceChange says that from Time on, Node carried the teacher's audio to a client. Node 0 stands for none.
type SourceChange struct {
	Time time.Duration `json:"time_nanoseconds"`
	Node link.NodeID   `json:"node"`
}

// ViewerTrace is the history of one student.
type ViewerTrace struct {
	User  class.UserID `json:"user"`
	Class string       `json:"class"`
	// Machine is the index of the machine that ran the student.
	Machine       int                  `json:"machine"`
	Sources       []SourceChange       `json:"sources"`
	Interruptions []check.Interruption `json:"interruptions"`
}

// Incident sums the interruptions of one medium that began in one second, at the students whom one node served in one class.
type Incident struct {
	IncidentKey
	ViewerCount int           `json:"viewers"`
	Missed      time.Duration `json:"missed_nanoseconds"`
}

// IncidentKey identifies an Incident.
type IncidentKey struct {
	Node    link.NodeID `json:"node"`
	Class   string      `json:"class"`
	Machine int         `json:"machine"`
	Second  int         `json:"second"`
	IsVideo bool        `json:"video,omitempty"`
}

// Traces holds all incidents, and the worst viewers with the worst first.
type Traces struct {
	Incidents    []Incident    `json:"incidents,omitempty"`
	WorstViewers []ViewerTrace `json:"worst_viewers,omitempty"`
}

// getMissedTime counts audio ten times, as the limits of T1 and T2 do.
func (v *ViewerTrace) getMissedTime() (total time.Duration) {
	for _, interruption := range v.Interruptions {
		if total += interruption.Missed; !interruption.IsVideo {
			total += 9 * interruption.Missed
		}
	}
	return total
}

// findSource returns the last node that served the student at or before at, or else the first one.
func (v *ViewerTrace) findSource(at time.Duration) (node link.NodeID) {
	for _, change := range v.Sources {
		if change.Time <= at || node == 0 {
			node = cmp.Or(change.Node, node)
		}
	}
	return node
}

func newTraces(viewers []ViewerTrace) (t Traces) {
	for index := range viewers {
		viewer := &viewers[index]
		for _, interruption := range viewer.Interruptions {
			key := IncidentKey{
				Node: viewer.findSource(interruption.Start), Class: viewer.Class, Second: int(interruption.Start / time.Second),
				IsVideo: interruption.IsVideo,
			}
			t.Incidents = append(t.Incidents, Incident{key, 1, interruption.Missed})
		}
	}
	t.Add(&Traces{WorstViewers: viewers})
	return t
}

// Add adds the traces of other students.
func (t *Traces) Add(other *Traces) {
	var incidents []Incident
	indexes := map[IncidentKey]int{}
	for _, incident := range slices.Concat(t.Incidents, other.Incidents) {
		if index, exists := indexes[incident.IncidentKey]; exists {
			incidents[index].ViewerCount += incident.ViewerCount
			incidents[index].Missed += incident.Missed
		} else {
			indexes[incident.IncidentKey], incidents = len(incidents), append(incidents, incident)
		}
	}
	viewers := slices.Concat(t.WorstViewers, other.WorstViewers)
	slices.SortFunc(viewers, func(a, b ViewerTrace) int {
		return cmp.Or(cmp.Compare(b.getMissedTime(), a.getMissedTime()), cmp.Compare(a.User, b.User))
	})
	t.Incidents, t.WorstViewers = incidents, viewers[:min(len(viewers), tracedViewerCount)]
}

// SetMachine names the machine that ran all students of t.
func (t *Traces) SetMachine(index int) {
	for position := range t.Incidents {
		t.Incidents[position].Machine = index
	}
	for position := range t.WorstViewers {
		t.WorstViewers[position].Machine = index
	}
}

// getTraces follows the evaluation of all actors.
func (p *Population) getTraces() Traces {
	var viewers []ViewerTrace
	for _, g := range p.groups {
		for _, a := range g.actors {
			interruptions := a.recorder.ListInterruptions()
			if len(interruptions) > 0 && a.client.LinkClass == netem.Clean {
				viewers = append(viewers, ViewerTrace{
					User: a.client.User, Class: a.classPlan.Name, Sources: a.sources.changes, Interruptions: interruptions,
				})
			}
		}
	}
	return newTraces(viewers)
}
