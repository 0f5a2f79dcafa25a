package membership

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const startUnixSeconds, day = 1_800_000_000, 24 * 60 * 60

// testDirectory applies commands as the directory does, and keeps the roster of one gateway.
type testDirectory struct {
	roster, gateway *Roster
	entry           Entry
}

func newTestDirectory() *testDirectory {
	d := &testDirectory{roster: &Roster{}, gateway: &Roster{}, entry: Entry{UnixSeconds: startUnixSeconds, ReportsMerges: true}}
	d.applyChange(Change{Kind: ChangeCreateToken, Token: Token{ID: 1, Role: "relay", ExpiryUnixSeconds: startUnixSeconds + 3000*day}})
	return d
}

func (d *testDirectory) applyChanges(changes ...Change) []Refusal {
	d.entry.Seed += 7919
	command := Command{Known: d.gateway.Version, Changes: changes}
	var result Result
	d.roster, result = d.roster.ApplyCommand(&command, d.entry)
	if result.NeedsCache {
		command.Cache = d.gateway
		d.roster, result = d.roster.ApplyCommand(&command, d.entry)
	}
	d.gateway = d.gateway.ApplyUpdate(result.Update)
	return result.Refusals
}

func (d *testDirectory) applyChange(change Change) Refusal { return d.applyChanges(change)[0] }

func getKey(number int) [32]byte {
	return [32]byte{byte(number), byte(number >> 8), byte(number >> 16), 1}
}

func newChange(kind ChangeKind, number int) Change {
	return Change{Kind: kind, Member: Member{TokenID: 1, Description: Description{Role: "relay", KeyDigest: getKey(number)}}}
}

func TestEnrolmentIsRefusedWithItsReason(t *testing.T) {
	d := newTestDirectory()
	d.applyChanges(
		Change{Kind: ChangeCreateToken, Token: Token{ID: 2, Role: "relay", ExpiryUnixSeconds: startUnixSeconds}},
		Change{Kind: ChangeCreateToken, Token: Token{ID: 3, Role: "core", ExpiryUnixSeconds: startUnixSeconds + 1}},
		Change{Kind: ChangeCreateToken, Token: Token{ID: 4, Role: "relay", ExpiryUnixSeconds: startUnixSeconds + 1}},
		Change{Kind: ChangeRevokeToken, Token: Token{ID: 4}},
		Change{Kind: ChangeCreateToken, Token: Token{ID: 4, Role: "relay", ExpiryUnixSeconds: startUnixSeconds + 1}},
		newChange(ChangeEnrol, 1), newChange(ChangeLeave, 1), newChange(ChangeEnrol, 2), newChange(ChangeRevoke, 2),
		newChange(ChangeLeave, 2))
	for _, c := range []struct {
		tokenID  uint64
		key      int
		expected Refusal
	}{
		{9, 0, RefusalTokenUnknown}, {2, 0, RefusalTokenExpired}, {3, 0, RefusalTokenRole}, {4, 0, RefusalTokenRevoked},
		{1, 1, RefusalMemberLeft}, {1, 2, RefusalMemberRevoked},
	} {
		before, change := d.roster, newChange(ChangeEnrol, c.key)
		change.Member.TokenID = c.tokenID
		if refusal := d.applyChange(change); refusal != c.expected || d.roster != before {
			t.Errorf("token %d, key %d: refusal = %d, expected %d and no change", c.tokenID, c.key, refusal, c.expected)
		}
	}
}

func TestExpiredMemberReturnsWithItsIDAndSurvivesALateExpiry(t *testing.T) {
	d := newTestDirectory()
	d.applyChange(newChange(ChangeEnrol, 1))
	expiry := Change{Kind: ChangeExpire, Member: d.roster.Members[0]}
	d.applyChanges(expiry, Change{Kind: ChangeRevokeToken, Token: Token{ID: 1}})
	if status := d.roster.Members[0].Status; status != StatusExpired {
		t.Fatalf("status = %s, expected expired", status)
	}
	d.applyChanges(newChange(ChangeEnrol, 1), expiry)
	if members := d.roster.Members; len(members) != 1 || members[0].ID != expiry.Member.ID || members[0].Status != StatusActive {
		t.Errorf("members = %+v, expected the active member %d", members, expiry.Member.ID)
	}
}

func TestIDsAreReusedOnlyAfterMonthsOfEvenings(t *testing.T) {
	const relayCount = 300
	d, lastEvenings := newTestDirectory(), map[link.NodeID]int{}
	for evening := 1; evening <= 250; evening++ {
		var enrolments, departures []Change
		for number := evening * relayCount; number < (evening+1)*relayCount; number++ {
			enrolments, departures = append(enrolments, newChange(ChangeEnrol, number)), append(departures, newChange(ChangeLeave, number))
		}
		if refusal := slices.Max(d.applyChanges(enrolments...)); refusal != 0 || len(d.roster.Members) > 3*relayCount {
			t.Fatalf("evening %d: refusal %d with %d records", evening, refusal, len(d.roster.Members))
		}
		for _, member := range d.roster.Members {
			if last := lastEvenings[member.ID]; member.Status == StatusActive && last != 0 && evening-last < 100 {
				t.Fatalf("ID %d of evening %d was reused on evening %d", member.ID, last, evening)
			} else if member.Status == StatusActive {
				lastEvenings[member.ID] = evening
			}
		}
		d.applyChanges(departures...)
		d.entry.UnixSeconds += day
	}
}

func TestRestoreRecoversEnrolmentsAndRevocationsFromAGateway(t *testing.T) {
	for name, restore := range map[string]func(d *testDirectory, backup *Roster){
		"new log epoch":  func(d *testDirectory, backup *Roster) { d.roster, d.entry.LogEpoch = backup, 5 },
		"same log epoch": func(d *testDirectory, backup *Roster) { d.roster = backup },
		"empty":          func(d *testDirectory, _ *Roster) { d.roster = &Roster{} },
	} {
		d := newTestDirectory()
		d.applyChanges(newChange(ChangeEnrol, 1), newChange(ChangeEnrol, 2))
		backup := d.roster
		d.applyChanges(newChange(ChangeRevoke, 1), newChange(ChangeLeave, 2), newChange(ChangeEnrol, 3))
		d.applyChange(Change{Kind: ChangeRevokeToken, Token: Token{ID: 1}})
		expected := d.gateway
		restore(d, backup)
		if refusals := d.applyChanges(newChange(ChangeEnrol, 1), newChange(ChangeEnrol, 4)); !slices.Equal(refusals,
			[]Refusal{RefusalMemberRevoked, RefusalTokenRevoked}) {
			t.Errorf("%s: refusals = %v, expected those of a revoked member and token", name, refusals)
		}
		if d.gateway.Version != d.roster.Version || !slices.EqualFunc(d.gateway.Members, expected.Members,
			func(a, b Member) bool { return a.ID == b.ID && a.Status == b.Status && a.Description == b.Description }) {
			t.Errorf("%s: members = %+v, expected %+v", name, d.gateway.Members, expected.Members)
		}
		if d.gateway.UnconfirmedUnixSeconds == 0 {
			t.Errorf("%s: UnconfirmedUnixSeconds = 0, expected a time", name)
		}
	}
}

func TestRevokedCertificateAndKeyGenerationOutlastAPurgeAndARestore(t *testing.T) {
	d := newTestDirectory()
	registration := Change{Kind: ChangeRegister, Member: Member{ID: 1, Description: Description{Fingerprint: getKey(1)}}}
	d.applyChange(registration)
	backup := d.roster
	d.applyChanges(Change{Kind: ChangeRevokeCertificate, Member: registration.Member},
		Change{Kind: ChangeRaiseKeyGeneration, KeyGeneration: 5})
	for _, disturb := range []func(){
		func() {},
		func() { d.entry.UnixSeconds += 2 * RevokedRetentionSeconds; d.applyChange(newChange(ChangeEnrol, 2)) },
		func() { d.roster, d.entry.LogEpoch = backup, 5 },
	} {
		disturb()
		refusal := d.applyChanges(registration, Change{Kind: ChangeRaiseKeyGeneration, KeyGeneration: 4})[0]
		if member := d.gateway.GetMember(1); refusal != RefusalMemberRevoked || member != nil && member.Status != StatusRevoked ||
			d.gateway.KeyGeneration != 5 {
			t.Errorf("refusal = %d, member = %+v, KeyGeneration = %d, expected a revocation and 5",
				refusal, member, d.gateway.KeyGeneration)
		}
	}
	registration.Member.Fingerprint = getKey(3)
	if refusal := d.applyChange(registration); refusal != 0 || d.gateway.GetMember(1).Status != StatusActive {
		t.Errorf("a new certificate of the same node has the refusal %d, expected 0", refusal)
	}
}

func TestFollowersConvergeThroughLateAndRepeatedUpdates(t *testing.T) {
	for seed := range uint64(100) {
		random, d := rand.New(rand.NewPCG(seed, 1)), newTestDirectory()
		backup, follower, revokedKeys := d.roster, &Roster{}, map[[32]byte]bool{}
		updates := []*Update{nil}
		for step := range 300 {
			d.entry.UnixSeconds += random.Uint32N(day / 8)
			change := newChange([]ChangeKind{ChangeEnrol, ChangeEnrol, ChangeLeave, ChangeRevoke}[random.IntN(4)], random.IntN(1+step/4))
			if d.applyChange(change) == 0 && change.Kind == ChangeRevoke {
				revokedKeys[change.Member.KeyDigest] = true
			}
			if slices.ContainsFunc(d.gateway.Members,
				func(m Member) bool { return revokedKeys[m.KeyDigest] && m.Status != StatusRevoked }) {
				t.Fatalf("seed %d, step %d: a revocation was lost", seed, step)
			}
			updates = append(updates, d.gateway.NewUpdate(follower.Version))
			follower = follower.ApplyUpdate(updates[random.IntN(len(updates))])
			switch random.IntN(20) {
			case 0:
				backup = d.roster
			case 1:
				d.roster, d.entry.LogEpoch = backup, d.entry.LogEpoch+1
			case 2, 3, 4:
				if follower = follower.ApplyUpdate(d.gateway.NewUpdate(follower.Version)); !slices.Equal(follower.Members,
					d.roster.Members) {
					t.Fatalf("seed %d, step %d: members = %+v, expected %+v", seed, step, follower.Members, d.roster.Members)
				}
			}
		}
	}
}

func TestUpdateHoldsOnlyTheChangedMembers(t *testing.T) {
	d := newTestDirectory()
	for number := range 100 {
		known := d.gateway.Version
		d.applyChange(newChange(ChangeEnrol, number))
		if update := d.gateway.NewUpdate(known); len(update.Roster.Members) != 1 || d.gateway.NewUpdate(d.gateway.Version) != nil {
			t.Fatalf("the update after enrolment %d has %d members, expected 1", number, len(update.Roster.Members))
		}
	}
}

func TestSilenceCountsOnlyWhileAQuorumAnswers(t *testing.T) {
	d := newTestDirectory()
	d.applyChanges(newChange(ChangeEnrol, 1), newChange(ChangeEnrol, 2),
		Change{Kind: ChangeRegister, Member: Member{ID: 1}}, Change{Kind: ChangeRegister, Member: Member{ID: 2}})
	var liveness Liveness
	expirySeconds := map[link.NodeID]int{}
	for second := range 300 {
		now := timeline.Instant(1).Add(time.Duration(second) * time.Second)
		liveness.RecordContact(now, FirstEnrolledID, true)
		if second >= 30 && second < 200 {
			continue
		}
		for _, change := range liveness.ListExpiries(now, d.gateway, time.Minute, func(id link.NodeID) bool { return id == 1 }) {
			d.applyChange(change)
			expirySeconds[change.Member.ID] = second
		}
	}
	if expected := (map[link.NodeID]int{2: 5, FirstEnrolledID + 1: 261}); !reflect.DeepEqual(expirySeconds, expected) {
		t.Errorf("expiries = %v, expected %v", expirySeconds, expected)
	}
}

func FuzzApplyCommand(f *testing.F) {
	d := newTestDirectory()
	d.applyChange(newChange(ChangeEnrol, 1))
	seed, _ := cbor.Marshal(Command{Changes: []Change{newChange(ChangeEnrol, 2)}, Cache: &Roster{Members: d.roster.Members}})
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var command Command
		if cbor.Unmarshal(data, &command) != nil {
			return
		}
		original := d.roster.cloneRoster()
		next, _ := d.roster.ApplyCommand(&command, d.entry)
		if !reflect.DeepEqual(d.roster, original) ||
			!slices.IsSortedFunc(next.Members, func(a, b Member) int { return int(a.ID) - int(b.ID) }) {
			t.Errorf("command %+v modified its input or left the members unsorted", command)
		}
	})
}
