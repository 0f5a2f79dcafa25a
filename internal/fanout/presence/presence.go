// Package presence finds a person's older sessions across relays. Each relay worker announces its
// people's sessions to the class's cores, and a core tells the workers that hold a replaced one. The
// state is soft: workers repeat their announcements, and a restarted core learns it again.
package presence

import (
	"math"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// AnnounceInterval is the period at which a worker repeats an announcement.
	AnnounceInterval = time.Minute
	// generationDuration is the least time for which a core remembers an announcement.
	generationDuration = AnnounceInterval + 15*time.Second
	// maxGenerationSize bounds a core's memory. Beyond it, sessions are forgotten early.
	maxGenerationSize = 1 << 20
	// holderCount covers a viewer's active relay and its standby, before and after a failover.
	holderCount = 4
	// marker is the first byte of a message. Floor control's messages, on the same mesh ports, have another.
	marker = 0xA1
)

// Person identifies whose sessions replace each other.
type Person struct {
	Class class.ID
	Role  link.Role
	User  class.UserID
}

// GetPerson returns the person of identity.
func GetPerson(identity *link.Identity) Person {
	return Person{Class: identity.Class.ID, Role: identity.Role, User: identity.User}
}

// AppendSession adds a session to message, which may be empty. To a core, the message announces
// sessions. To a worker, it names each person's newest.
func AppendSession(message []byte, person Person, session uint64) []byte {
	if len(message) == 0 {
		message = append(message, marker)
	}
	message = append(codec.AppendUint(message, person.Class), byte(person.Role))
	return codec.AppendUint(codec.AppendBytes(message, person.User), session)
}

// ReadSessions calls visit for each session of message up to the first malformed one. It reports
// whether the message belongs to this package.
func ReadSessions(message []byte, visit func(person Person, session uint64)) bool {
	reader := codec.NewReader(message)
	if reader.ReadByteValue() != marker {
		return false
	}
	for reader.Len() > 0 {
		person := Person{
			Class: class.ID(reader.ReadUint(math.MaxUint32)), Role: link.Role(reader.ReadByteValue()),
			User: class.UserID(reader.ReadBytes(class.MaxUserIDSize)),
		}
		if session := reader.ReadUint(math.MaxUint64); reader.Err() == nil {
			visit(person, session)
		}
	}
	return true
}

// IsMessage reports whether message belongs to this package.
func IsMessage(message []byte) bool { return len(message) > 0 && message[0] == marker }

// FilterAnnouncement calls isProven for each session of message in order, and returns a message with those that pass, or nil.
func FilterAnnouncement(message []byte, isProven func(link.SessionClaim) bool) (filtered []byte) {
	ReadSessions(message, func(person Person, session uint64) {
		if isProven(link.SessionClaim{Class: person.Class, Role: person.Role, User: person.User, Session: session}) {
			filtered = AppendSession(filtered, person, session)
		}
	})
	return filtered
}

// record is a person's newest session and the workers that last announced it, the latest first.
type record struct {
	session uint64
	holders [holderCount]link.Address
}

// Registry is a core's table of newest sessions. The zero value is empty.
type Registry struct {
	current, previous map[Person]record
	rotateAt          timeline.Instant
	// NewestSession is the highest that has been announced.
	NewestSession uint64
}

// Advance forgets the sessions that have not been announced for a generation.
func (r *Registry) Advance(now timeline.Instant) {
	if now >= r.rotateAt || len(r.current) >= maxGenerationSize {
		r.previous, r.current, r.rotateAt = r.current, make(map[Person]record), now.Add(generationDuration)
	}
}

// HandleMessage reports whether message is an announcement, and if so records it and notifies the
// holders of the sessions that it shows to be replaced.
func (r *Registry) HandleMessage(now timeline.Instant, from link.Address, message []byte, mesh link.Mesh) bool {
	return ReadSessions(message, func(person Person, session uint64) {
		r.Advance(now)
		r.NewestSession = max(r.NewestSession, session)
		known, isFound := r.current[person]
		if !isFound {
			known = r.previous[person]
		}
		if session < known.session {
			mesh.Send(from, AppendSession(nil, person, known.session))
			return
		}
		updated := record{session: session, holders: [holderCount]link.Address{from}}
		count := 1
		for _, holder := range known.holders {
			switch {
			case holder.Node == 0 || holder == from:
			case session > known.session:
				mesh.Send(holder, AppendSession(nil, person, session))
			case count < holderCount:
				updated.holders[count] = holder
				count++
			}
		}
		r.current[person] = updated
	})
}
