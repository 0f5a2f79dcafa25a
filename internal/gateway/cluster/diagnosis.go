package cluster

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/gateway/httpapi"
)

const (

	// staleAgeMs is the age at which a heartbeat, audio or a client's last packet explains a silence.
	staleAgeMs = 2000

	silentTeacherDiagnosis = "The teacher is connected but sends no audio. Check the teacher's microphone and uplink."
)

// FindPerson returns the connections of one person, and a diagnosis of what that person hears.
func (s *Service) FindPerson(ctx context.Context, request *http.Request) (any, error) {
	user, err := httpapi.ParseUser(request)
	if err != nil {
		return nil, err
	}
	// A diagnosis must work without a quorum.
	running, err := s.store.Classes.FindClass(ctx, request.PathValue("name"))
	if err != nil {
		return nil, err
	}
	query := status.Query{Class: running.ID, User: user}
	nodes := s.fleet.QueryNodes(ctx, s.fleet.GetCluster(), query, config.RoleCore, config.RoleRelay, config.RoleGateway)
	person := api.PersonStatus{Connections: []status.Connection{}, SilentNodes: []string{}}
	for _, node := range nodes {
		if node.Report == nil {
			person.SilentNodes = append(person.SilentNodes, node.Name)
		} else {
			person.Connections = append(person.Connections, node.Report.Connections...)
		}
	}
	person.Diagnosis = diagnosePerson(&person, nodes, describeClass(running, nodes).HasTeacher)
	if person.Diagnosis == silentTeacherDiagnosis {
		if report, err := s.store.ReadLifecycle(ctx, running); err == nil && report.Lifecycle.NeedsStart {
			person.Diagnosis = "The teacher is connected but has not started the class, so students hear nothing yet."
		}
	}
	if index := slices.IndexFunc(person.Connections, func(c status.Connection) bool { return c.State == status.StateWHEP }); index >= 0 {
		person.Diagnosis = "The page watches over WHEP through " + person.Connections[index].Node + ", which does not measure its link."
	}
	return person, nil
}

// diagnosePerson follows the teacher's audio from its source, and describes the first fault on its way.
func diagnosePerson(person *api.PersonStatus, nodes []api.NodeStatus, hasTeacher bool) string {
	var active *status.Connection
	var branch status.Branch
	for _, node := range nodes {
		if node.Report == nil {
			continue
		}
		if node.Report.Exclusion != "" {
			return "The student is " + node.Report.Exclusion + ", so nodes refuse the connection."
		}
		for index := range node.Report.Connections {
			if c := &node.Report.Connections[index]; c.State == status.StateActive && (active == nil || isMoreTelling(c, active)) {
				active, branch = c, node.Report.Branches[0]
			}
		}
	}
	switch {
	case active == nil:
		return diagnoseInactivePerson(person)
	case isStale(branch.HeartbeatAgeMs):
		return active.Node + " has no path to the class's cores, so it has nothing to send."
	case !hasTeacher:
		return "The teacher is not connected to a core."
	case isStale(branch.TeacherAudioAgeMs):
		return silentTeacherDiagnosis
	case isStale(active.SilenceMs):
		return fmt.Sprintf("The client has sent nothing to %s for %d ms: its network is down, or its device is asleep.", active.Node,
			active.SilenceMs)
	case active.IsTeacher:
		return "This is the teacher, whose audio reaches " + active.Node + "."
	case !active.HasPlayoutReport:
		return "The client receives the class from " + active.Node + ", and has not said whether it hears on time. A moderator or a " +
			"tablet never does, and a student does within seconds of connecting."
	case !active.IsOnTime:
		return fmt.Sprintf("Audio reaches the client late or with gaps. Its link to %s has %d%% loss, a round trip of %d ms and about "+
			"%d kbit/s.",
			active.Node, active.LossPercent, active.RoundTripMs, active.CapacityKbps)
	default:
		return fmt.Sprintf("The client receives the teacher's audio on time from %s. Check its volume and output device, and that the "+
			"page was allowed to play sound.", active.Node)
	}
}

func isStale(ageMs int64) bool { return ageMs < 0 || ageMs > staleAgeMs }

// isMoreTelling reports whether candidate says more than current about what the person hears. A speaker has a second core as a
// backup, and a teacher can have a tablet, and either can have had the last packet.
func isMoreTelling(candidate, current *status.Connection) bool {
	isMeasured := func(c *status.Connection) bool { return !isStale(c.SilenceMs) && (c.HasPlayoutReport || c.IsTeacher) }
	if isMeasured(candidate) != isMeasured(current) {
		return isMeasured(candidate)
	}
	return candidate.SilenceMs < current.SilenceMs
}

// diagnoseInactivePerson explains why no node sends media to person.
func diagnoseInactivePerson(person *api.PersonStatus) string {
	switch {
	case slices.ContainsFunc(person.Connections, func(c status.Connection) bool { return c.IsWaiting }):
		return "The student waits for room at a full relay, and gets no media. Add a relay."
	case slices.ContainsFunc(person.Connections, func(c status.Connection) bool { return c.State == status.StateStandby }):
		return "The client is connected but asks no node for media. It is starting or failing over, or its tab is frozen."
	case len(person.SilentNodes) > 0:
		return fmt.Sprintf("No node that answered has a connection of this person, and %v did not answer.", person.SilentNodes)
	default:
		return "No node has a connection of this person: the page is closed, the join was refused, or the network blocks the media ports."
	}
}
