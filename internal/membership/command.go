package membership

import (
	"cmp"

	"zuhra.academy/classroom/internal/link"
)

// revisionsPerSecond is the rate at which Version.Revision follows the wall clock.
const revisionsPerSecond = 1 << 20

// Command is a gateway's request to the directory. Without Changes it only reads.
type Command struct {
	// Known is the version of the gateway's roster.
	Known   Version  `cbor:"1,keyasint,omitzero"`
	Changes []Change `cbor:"2,keyasint,omitempty"`
	// Cache is the gateway's whole roster, sent after Result.NeedsCache.
	Cache *Roster `cbor:"3,keyasint,omitzero"`
}

// Result answers a Command.
type Result struct {
	// NeedsCache reports that the gateway may know changes that the directory has lost. The command has had no effect, and the
	// gateway repeats it with Cache.
	NeedsCache bool `cbor:"1,keyasint,omitempty"`
	// Refusals has an element for each change, which is 0 if it has been applied.
	Refusals []Refusal `cbor:"2,keyasint,omitempty"`
	Update   *Update   `cbor:"3,keyasint,omitzero"`
	// UnixSeconds is the directory's time of the command, or 0 if the replicas' clocks leave it open.
	UnixSeconds uint32 `cbor:"580,keyasint,omitempty"`
}

// Entry is what the directory's log holds beside a Command.
type Entry struct {
	// UnixSeconds is the leader's wall time, or 0 if it has none.
	UnixSeconds uint32
	LogEpoch    link.LogEpoch
	// Seed is a random number from the proposer.
	Seed uint64
	// ReportsMerges lets a merge set Roster.UnconfirmedUnixSeconds. The entries before disk format 9 lack it.
	ReportsMerges bool
}

// transaction derives the next roster from base. It copies base at the first change.
type transaction struct {
	*Roster
	base        *Roster
	unixSeconds uint32
}

// prepareChange must precede each modification of t.Roster.
func (t *transaction) prepareChange() {
	if t.Roster == t.base {
		t.Roster = t.base.cloneRoster()
		t.Revision, t.UnixSeconds = max(t.Revision+1, uint64(t.unixSeconds)*revisionsPerSecond), t.unixSeconds
	}
}

func (t *transaction) storeMember(member Member) {
	t.prepareChange()
	member.Revision, member.ChangedUnixSeconds = t.Revision, t.unixSeconds
	member.FirstRevision = cmp.Or(member.FirstRevision, t.Revision)
	t.setMember(member)
}

// startHistory also moves to another part of the range of IDs, because nodes that the roster has lost may hold the next ones.
func (t *transaction) startHistory(entry Entry) {
	t.prepareChange()
	if len(t.Tokens) > 0 || len(t.Members) > 0 && t.Members[len(t.Members)-1].IsEnrolled() {
		t.UnconfirmedUnixSeconds = cmp.Or(t.UnconfirmedUnixSeconds, t.base.UnixSeconds, 1)
	}
	if t.History != 0 {
		t.NextIDOffset = uint16(entry.Seed % enrolledIDCount)
	}
	// The backup may be that of another cluster. The gateways raise the generation again.
	t.KeyGeneration = 0
	t.History, t.LogEpoch = max(entry.Seed, 1), cmp.Or(entry.LogEpoch, t.LogEpoch)
}

// ApplyCommand returns the roster after command, which is r if nothing has changed.
func (r *Roster) ApplyCommand(command *Command, entry Entry) (*Roster, Result) {
	t := transaction{Roster: r, base: r, unixSeconds: cmp.Or(entry.UnixSeconds, r.UnixSeconds)}
	known := command.Known
	if r.History == 0 || entry.LogEpoch != 0 && entry.LogEpoch != r.LogEpoch || known.History == r.History && known.Revision > r.Revision {
		t.startHistory(entry)
	}
	result := Result{NeedsCache: known.History != 0 && known.History != t.History && command.Cache == nil}
	if !result.NeedsCache {
		if cache := command.Cache; cache != nil && cache.History != t.History && t.mergeCache(cache) && entry.ReportsMerges {
			t.UnconfirmedUnixSeconds = cmp.Or(t.UnconfirmedUnixSeconds, cache.UnixSeconds, 1)
		}
		for index := range command.Changes {
			result.Refusals = append(result.Refusals, t.applyChange(&command.Changes[index]))
		}
	}
	if t.Roster != r {
		t.purgeRecords()
	}
	if !result.NeedsCache {
		result.Update = t.NewUpdate(known)
	}
	return t.Roster, result
}
