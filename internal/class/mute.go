package class

import (
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/timeline"
)

// Mute is the teacher's newest decision on the audio of one slot. Copies merge in any order, so it
// takes effect without floor control.
type Mute struct {
	// Invitation is the index of the slot's EventInvite. The mute does not apply to a later occupant.
	Invitation EventIndex
	// Version is the class time of the decision, so that a reloaded teacher's page continues the order.
	Version timeline.ClassTime
	IsMuted bool
	// TeacherStamp is the Epoch.TeacherStamp that the deciding session knew, so a replaced one never overrides its successor.
	TeacherStamp timeline.ClassTime
	// JoinedAt is, in an unmute, the start of a deciding session that had no epoch. Otherwise, and in events, it is 0.
	JoinedAt timeline.ClassTime
}

// IsNewerThan orders mutes by Invitation, TeacherStamp and Version. A tie goes to the muted one.
func (m Mute) IsNewerThan(other Mute) bool {
	if m.Invitation != other.Invitation {
		return m.Invitation > other.Invitation
	}
	if m.TeacherStamp != other.TeacherStamp {
		return m.TeacherStamp > other.TeacherStamp
	}
	return m.Version > other.Version || m.Version == other.Version && m.IsMuted && !other.IsMuted
}

// Silences reports whether m mutes the occupant who was invited by the event with index invitation.
func (m Mute) Silences(invitation EventIndex) bool {
	return m.IsMuted && invitation != 0 && m.Invitation == invitation
}

// Mutes holds the newest Mute of each slot. The teacher's element stays zero.
type Mutes [SlotCount]Mute

// Merge takes each mute of other that is newer, and reports whether there was one.
func (m *Mutes) Merge(other *Mutes) (hasChanged bool) {
	for slot := Slot(1); slot < SlotCount; slot++ {
		if other[slot].IsNewerThan(m[slot]) {
			m[slot], hasChanged = other[slot], true
		}
	}
	return hasChanged
}

// MergeEnforced is Merge for two sets that cores have both enforced, as on two sides of a partition. It keeps each mute that an earlier
// decision with a higher TeacherStamp would displace. It keeps an unmute only if its session joined after that stamp, and so was not
// replaced by it.
func (m *Mutes) MergeEnforced(other *Mutes) (hasChanged bool) {
	for slot := Slot(1); slot < SlotCount; slot++ {
		newest, displaced := m[slot], other[slot]
		if displaced.IsNewerThan(newest) {
			newest, displaced = displaced, newest
		}
		mayOverride := displaced.IsMuted || displaced.JoinedAt > newest.TeacherStamp
		if mayOverride && displaced.Invitation == newest.Invitation && displaced.Version > newest.Version {
			displaced.TeacherStamp = newest.TeacherStamp
			newest = displaced
		}
		m[slot], hasChanged = newest, hasChanged || newest != m[slot]
	}
	return hasChanged
}

// Includes reports whether MergeEnforced with other would leave m unchanged.
func (m *Mutes) Includes(other *Mutes) bool {
	merged := *m
	return !merged.MergeEnforced(other)
}

// HasNewerThan reports whether any mute of m is newer than that of other.
func (m *Mutes) HasNewerThan(other *Mutes) bool {
	merged := *other
	return merged.Merge(m)
}

// Apply merges the mute of an EventMute, and reports whether it was newer.
func (m *Mutes) Apply(event *Event) (hasChanged bool) {
	if hasChanged = event.Kind == EventMute && event.Slot.isStudent() && event.Mute.IsNewerThan(m[event.Slot]); hasChanged {
		m[event.Slot] = event.Mute
	}
	return hasChanged
}

// AppendMutes appends the encoding of mutes.
func AppendMutes(dst []byte, mutes *Mutes) []byte {
	for _, mute := range mutes[1:] {
		dst = appendMute(dst, mute)
	}
	return dst
}

// DecodeMutes decodes exactly one Mutes.
func DecodeMutes(data []byte) (Mutes, error) {
	reader := codec.NewReader(data)
	mutes := readMutes(&reader)
	if !isExhausted(&reader) {
		return Mutes{}, codec.ErrMalformed
	}
	return mutes, nil
}

func readMutes(reader *codec.Reader) (mutes Mutes) {
	for slot := 1; slot < SlotCount; slot++ {
		mutes[slot] = readMute(reader)
	}
	return mutes
}

// Flags of an encoded Mute.
const mutedFlag, teacherStampFlag, joinedAtFlag = 1, 2, 4

func appendMute(dst []byte, mute Mute) []byte {
	dst = appendBool(codec.AppendUint(codec.AppendUint(dst, mute.Invitation), mute.Version), mute.IsMuted)
	flagsIndex := len(dst) - 1
	if mute.TeacherStamp != 0 {
		dst[flagsIndex] |= teacherStampFlag
		dst = codec.AppendUint(dst, mute.TeacherStamp)
	}
	if mute.JoinedAt != 0 {
		dst[flagsIndex] |= joinedAtFlag
		dst = codec.AppendUint(dst, mute.JoinedAt)
	}
	return dst
}

func readMute(reader *codec.Reader) Mute {
	mute := Mute{Invitation: readIndex(reader), Version: readStamp(reader)}
	flags := reader.ReadUint(mutedFlag | teacherStampFlag | joinedAtFlag)
	mute.IsMuted = flags&mutedFlag != 0
	if flags&teacherStampFlag != 0 {
		mute.TeacherStamp = readStamp(reader)
	}
	if flags&joinedAtFlag != 0 {
		mute.JoinedAt = readStamp(reader)
	}
	return mute
}
