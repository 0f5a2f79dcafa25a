package class

import (
	"maps"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// RemovalDuration is the least time for which a removed student cannot return. Floor control then ends the removal with an EventUnban.
	RemovalDuration = time.Minute
	// MaxExclusionCount bounds the students of one class who are banned or removed.
	MaxExclusionCount = 4096
)

// Exclusion is a removal or a ban that is in force.
type Exclusion struct {
	// Since is the stamp of the event.
	Since timeline.ClassTime
	IsBan bool
}

// Exclusions holds the students whom relays and cores refuse. The zero value is empty.
type Exclusions map[UserID]Exclusion

// EndsGrant reports whether an event of this kind can take a speaker off the stage.
func (k EventKind) EndsGrant() bool { return k == EventRelease || k == EventEnd }

// IsExclusion reports whether an event of this kind changes Exclusions.
func (k EventKind) IsExclusion() bool { return k == EventRemove || k == EventBan || k == EventUnban }

// IsExclusion reports whether a request of this kind changes Exclusions.
func (k RequestKind) IsExclusion() bool {
	return k == RequestRemove || k == RequestBan || k == RequestUnban
}

// Apply applies event if it is an exclusion. A removal does not shorten a ban.
func (e *Exclusions) Apply(event *Event) {
	switch {
	case event.Kind == EventUnban:
		delete(*e, event.User)
	case event.Kind.IsExclusion():
		if *e == nil {
			*e = make(Exclusions)
		}
		(*e)[event.User] = Exclusion{Since: event.Stamp, IsBan: event.Kind == EventBan || (*e)[event.User].IsBan}
	}
}

// appendExclusions appends nothing for an empty set, so it must be the last field of an encoding.
func appendExclusions(dst []byte, exclusions Exclusions) []byte {
	for _, user := range slices.Sorted(maps.Keys(exclusions)) {
		dst = appendBool(codec.AppendUint(codec.AppendBytes(dst, user), exclusions[user].Since), exclusions[user].IsBan)
	}
	return dst
}

// readExclusions reads to the end of the input.
func readExclusions(reader *codec.Reader) (exclusions Exclusions) {
	for previous := UserID(""); reader.Len() > 0; {
		user := UserID(reader.ReadBytes(MaxUserIDSize))
		if user <= previous || len(exclusions) == MaxExclusionCount {
			reader.Fail()
		}
		if exclusions == nil {
			exclusions = make(Exclusions)
		}
		exclusions[user], previous = Exclusion{Since: readStamp(reader), IsBan: readBool(reader)}, user
	}
	return exclusions
}
