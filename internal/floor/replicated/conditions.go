package replicated

import (
	"time"

	"zuhra.academy/classroom/internal/link"
)

// MaxClockSkewSeconds is the difference up to which two wall times count as equal. It covers an entry's wait for its commit, and
// ordinary differences between wall clocks.
const MaxClockSkewSeconds = 60

// RuleVersion selects the rules by which a log entry is applied. Snapshots of different replicas end at different
// entries, so an entry must have the same effect in every later release. Entries of formats 1 and 2 have version 0.
type RuleVersion uint8

const (
	// RulesOfFormat3 is the version of the entries that have Conditions without a version.
	RulesOfFormat3 RuleVersion = 3
	// RulesOfFormat4 is the version of the entries of disk format 4.
	RulesOfFormat4 RuleVersion = 4
	// RulesOfFormat5 is the version of the entries of disk format 5.
	RulesOfFormat5 RuleVersion = 5
	// RulesOfFormat6 is the version of the entries of disk format 6.
	RulesOfFormat6 RuleVersion = 6
	// RulesOfFormat7 is the version of the entries of disk format 7.
	RulesOfFormat7 RuleVersion = 7
	// RulesOfFormat8 is the version of the entries of disk format 8.
	RulesOfFormat8 RuleVersion = 8
	// RulesOfFormat9 is the version of the entries of disk format 9.
	RulesOfFormat9 RuleVersion = 9
	// RulesOfFormat10 is the version of the entries of disk format 10.
	RulesOfFormat10 RuleVersion = 10
	// CurrentRules is the version that a leader gives to new entries.
	CurrentRules = RulesOfFormat10
)

// Conditions is what a leader observes when it appends a proposal to the log. It follows the proposal in the entry,
// so that every replica, and every replay, decides alike.
type Conditions struct {
	// UnixSeconds dates audit records, outages and the end of a class, and expires the fence of a write.
	UnixSeconds uint32 `cbor:"1,keyasint,omitempty"`
	// MaxUnixSeconds is set if the clocks that the leader knows leave open whether the true time is that much later.
	MaxUnixSeconds uint32 `cbor:"160,keyasint,omitempty"`
	// IsMemoryFull refuses new classes, slides and strokes, and IsDiskFull new classes and slides.
	IsMemoryFull bool `cbor:"2,keyasint,omitempty"`
	IsDiskFull   bool `cbor:"3,keyasint,omitempty"`
	// RuleVersion is that of the leader's release.
	RuleVersion RuleVersion `cbor:"4,keyasint,omitempty"`
	// LogEpoch is that of the leader's term, or 0 in its own proposals.
	LogEpoch link.LogEpoch `cbor:"100,keyasint,omitempty"`
}

// HasRules reports whether the rules that version introduced apply to the entry.
func (c Conditions) HasRules(version RuleVersion) bool { return c.RuleVersion >= version }

// GetRetentionStart returns the later time from which a retention must count, or 0 if UnixSeconds is certain.
func (c Conditions) GetRetentionStart() uint32 {
	if !c.HasRules(RulesOfFormat5) {
		return 0
	}
	return c.MaxUnixSeconds
}

// IsFull reports whether either resource is exhausted.
func (c Conditions) IsFull() bool { return c.IsMemoryFull || c.IsDiskFull }

// AppendConditions appends conditions to the proposal that entry ends with.
func AppendConditions(entry []byte, conditions Conditions) []byte {
	if conditions == (Conditions{}) {
		return entry
	}
	return append(entry, Encode(&conditions)...)
}

// DecodeProposal decodes the data of a log entry into the value that proposal points to, and returns the entry's Conditions.
func DecodeProposal(data []byte, proposal any) (conditions Conditions, err error) {
	if data, err = DecodeFirst(data, proposal); err == nil && len(data) > 0 {
		err = Decode(data, &conditions)
		conditions.RuleVersion = max(conditions.RuleVersion, RulesOfFormat3)
	}
	return conditions, err
}

// SubtractSeconds returns the signed duration between two wall times.
func SubtractSeconds(endUnixSeconds, startUnixSeconds uint32) time.Duration {
	return time.Duration(int64(endUnixSeconds)-int64(startUnixSeconds)) * time.Second
}
