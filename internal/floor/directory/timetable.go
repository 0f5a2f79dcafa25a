package directory

import "cmp"

// OperationSetSchedule gives Schedule to the class Route.ID, if that still has ScheduleRevision and the cores of Route.
const OperationSetSchedule Operation = 70

// Filter selects classes. A zero field selects all.
type Filter struct {
	Course     string `cbor:"1,keyasint,omitempty"`
	ExternalID string `cbor:"2,keyasint,omitempty"`
	// FromUnixSeconds is inclusive, and UntilUnixSeconds exclusive. Both apply to the scheduled start, or else to the creation.
	FromUnixSeconds  int64 `cbor:"3,keyasint,omitempty"`
	UntilUnixSeconds int64 `cbor:"4,keyasint,omitempty"`
}

// Matches reports whether f selects a class with these properties.
func (f *Filter) Matches(course, externalID string, startUnixSeconds int64) bool {
	return (f.Course == "" || f.Course == course) && (f.ExternalID == "" || f.ExternalID == externalID) &&
		(f.FromUnixSeconds == 0 || startUnixSeconds >= f.FromUnixSeconds) &&
		(f.UntilUnixSeconds == 0 || startUnixSeconds < f.UntilUnixSeconds)
}

func (f *Filter) matchesRecord(record *ClassRecord) bool {
	start := cmp.Or(record.Schedule.StartUnixSeconds, int64(record.Route.StartUnixSeconds))
	return f.Matches(record.Schedule.Course, record.Schedule.ExternalID, start)
}

// setSchedule reports whether the preconditions of an OperationSetSchedule hold, and then applies it. The cores are one because some
// settings must not change once people can join.
func (r *ClassRecord) setSchedule(command *Command) bool {
	if r.ScheduleRevision != command.ScheduleRevision || r.Route.Cores != command.Route.Cores {
		return false
	}
	r.Schedule, r.ScheduleRevision = command.Schedule, r.ScheduleRevision+1
	return true
}

// HasLaterTimeouts reports whether a timeout of s can expire later than the same one of other.
func (s *Schedule) HasLaterTimeouts(other Schedule) bool {
	return s.StartUnixSeconds > other.StartUnixSeconds || s.StartTimeoutSeconds != other.StartTimeoutSeconds ||
		s.AwayTimeoutSeconds != other.AwayTimeoutSeconds
}
