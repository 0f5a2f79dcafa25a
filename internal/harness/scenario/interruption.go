package scenario

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/link"
)

// ClientRole is a part of a class.
type ClientRole string

// Client roles. The empty value means all students.
const (
	ClientTeacher ClientRole = "teacher"
	// ClientVolunteers are the students who raise a hand for a planned invitation, and ClientViewers the others.
	ClientVolunteers ClientRole = "volunteers"
	ClientViewers    ClientRole = "viewers"
)

// Who selects clients of a class.
type Who struct {
	Role ClientRole `yaml:"role"`
	// Links lists link classes, by default all.
	Links []string `yaml:"links"`
	// Share of the matching clients is drawn, but at least one. It defaults to 1.
	Share float64 `yaml:"share"`
}

func (w *Who) drawClients(clients []Client, random *rand.Rand) []*Client {
	var matches []*Client
	for index := range clients {
		c := &clients[index]
		if (c.Role == link.RoleTeacher) == (w.Role == ClientTeacher) && (len(w.Links) == 0 || slices.Contains(w.Links, c.LinkName)) &&
			(w.Role != ClientVolunteers || c.IsVolunteer) && (w.Role != ClientViewers || !c.IsVolunteer) {
			matches = append(matches, c)
		}
	}
	random.Shuffle(len(matches), func(i, j int) { matches[i], matches[j] = matches[j], matches[i] })
	count := max(1, int(math.Round(cmp.Or(w.Share, 1)*float64(len(matches)))))
	return matches[:min(count, len(matches))]
}

// ClientAction is what an Interruption does.
type ClientAction string

// Client actions.
const (
	// ClientAddressChange moves the connections to a new address, after an outage of Duration.
	ClientAddressChange ClientAction = "address_change"
	// ClientPause suspends the device and its link for Duration.
	ClientPause ClientAction = "pause"
	// ClientLeave closes the connections, and ClientSilentLeave abandons them.
	ClientLeave       ClientAction = "leave"
	ClientSilentLeave ClientAction = "silent_leave"
	// ClientRejoin and ClientRestart are those two, followed by a new session after Duration.
	ClientRejoin  ClientAction = "rejoin"
	ClientRestart ClientAction = "restart"
	// ClientSecondDevice starts a new session. The old one stays connected, and is no longer evaluated.
	ClientSecondDevice ClientAction = "second_device"
	// ClientForbiddenRequests makes a student send a teacher's requests.
	ClientForbiddenRequests ClientAction = "forbidden_requests"
	// ClientForbiddenMedia makes a student send audio to the cores under others' slots for Duration.
	ClientForbiddenMedia ClientAction = "forbidden_media"
)

// Interruption applies Action to some clients, each at a time between At and At+Over at which it is present.
type Interruption struct {
	At       time.Duration `yaml:"at"`
	Over     time.Duration `yaml:"over"`
	Who      Who           `yaml:"who"`
	Action   ClientAction  `yaml:"action"`
	Duration DurationRange `yaml:"duration"`
	// Region is that of the new session, by default the old one's.
	Region string `yaml:"region"`
}

// ClientStep is an interruption within one session.
type ClientStep struct {
	At, Duration time.Duration
	Action       ClientAction
}

// Departure is how a session ends before the scenario does.
type Departure uint8

// Departures.
const (
	DepartureClose Departure = iota
	DepartureSilent
	DepartureReplaced
)

var outage = LinkChange{LinkEdit: LinkEdit{Both: LinkParams{Outage: new(true)}}}

// applyInterruptions edits the class whose teacher is p.Clients[first], and appends its further sessions.
func (p *Plan) applyInterruptions(first int, interruptions []Interruption, random *rand.Rand) {
	type timedStep struct {
		ClientStep
		person int
		region string
	}
	var steps []timedStep
	for _, i := range interruptions {
		for _, client := range i.Who.drawClients(p.Clients[first:], random) {
			step := ClientStep{drawWaveTime(i.At, i.Over, random), i.Duration.Draw(random), i.Action}
			steps = append(steps, timedStep{step, client.Index, i.Region})
		}
	}
	slices.SortStableFunc(steps, func(a, b timedStep) int { return cmp.Compare(a.At, b.At) })
	// sessions holds the newest session of each person who has had more than one.
	sessions := map[int]int{}
	for _, step := range steps {
		c := &p.Clients[max(step.person, sessions[step.person])]
		if step.At <= c.JoinAt || step.At >= c.LeaveAt {
			continue
		}
		switch step.Action {
		case ClientAddressChange, ClientPause:
			c.LinkPeriods = append(slices.Clip(c.LinkPeriods), LinkPeriod{&outage, step.At, step.At + step.Duration})
			if step.Action == ClientAddressChange {
				step.At += step.Duration
			}
			fallthrough
		case ClientForbiddenRequests, ClientForbiddenMedia:
			c.Steps = append(c.Steps, step.ClientStep)
			slices.SortStableFunc(c.Steps, func(a, b ClientStep) int { return cmp.Compare(a.At, b.At) })
		default:
			if next, exists := endSession(c, step.ClientStep, random); exists {
				next.Index, sessions[step.person] = len(p.Clients), len(p.Clients)
				if step.region != "" {
					next.RegionIndex = slices.Index(p.Scenario.Cluster.Regions, step.region)
				}
				p.Clients = append(p.Clients, next)
			}
		}
	}
}

// endSession returns the person's next session, if the step starts one.
func endSession(c *Client, step ClientStep, random *rand.Rand) (next Client, exists bool) {
	next = *c
	next.JoinAt, next.Session, next.Seed, next.Steps = step.At+step.Duration, c.Session+1, random.Uint64(), nil
	next.Hands = slices.DeleteFunc(slices.Clone(c.Hands), func(hand HandChange) bool { return hand.At < step.At })
	c.LeaveAt = step.At
	switch step.Action {
	case ClientSilentLeave, ClientRestart:
		c.Departure = DepartureSilent
	case ClientSecondDevice:
		c.Departure, next.LinkSeed = DepartureReplaced, random.Uint64()
	default:
		c.Departure = DepartureClose
	}
	return next, step.Action != ClientLeave && step.Action != ClientSilentLeave && next.JoinAt < next.LeaveAt
}

func (v *validator) validateWho(path string, w *Who) {
	requireOptional(v, path+".role", w.Role, ClientTeacher, ClientVolunteers, ClientViewers)
	requireRange(v, path+".share", w.Share, 0, 1)
	for _, name := range w.Links {
		v.requireLinkClass(path+".links", name)
	}
}

func (v *validator) validateInterruption(path string, i *Interruption) {
	v.validateWave(path, Wave{i.At, i.Over, 1}, 1)
	v.validateWho(path+".who", &i.Who)
	switch i.Action {
	case ClientPause, ClientForbiddenMedia:
		requireRange(v, path+".duration", i.Duration.Min, time.Millisecond, maxDuration)
	case ClientLeave, ClientSilentLeave, ClientSecondDevice, ClientForbiddenRequests:
		if i.Duration.Max != 0 {
			v.reject(path+".duration", "the key has no meaning for the action %q", i.Action)
		}
	default:
		requireOneOf(v, path+".action", i.Action, ClientAddressChange, ClientPause, ClientLeave, ClientSilentLeave, ClientRejoin,
			ClientRestart, ClientSecondDevice, ClientForbiddenRequests, ClientForbiddenMedia)
	}
	requireOptional(v, path+".region", i.Region, v.scenario.Cluster.Regions...)
	if i.Region != "" && i.Action != ClientRejoin && i.Action != ClientRestart && i.Action != ClientSecondDevice {
		v.reject(path+".region", "the key has no meaning for the action %q, which starts no session", i.Action)
	}
	if i.Who.Role == ClientTeacher && (i.Action == ClientForbiddenRequests || i.Action == ClientForbiddenMedia) {
		v.reject(path+".who.role", "the action %q applies only to students", i.Action)
	}
}
