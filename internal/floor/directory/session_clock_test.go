package directory

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/floor/replicated"
)

func TestFirstListContinuesASessionClockThatIsAheadOfTheWallClock(t *testing.T) {
	const startUnixSeconds, outage = 1_800_000_000, time.Hour
	for _, lead := range []time.Duration{-time.Hour, 0, 900 * time.Millisecond, 10 * time.Minute} {
		d, index := New(), uint64(1)
		readList := func(elapsed time.Duration, command Command) *Result {
			index++
			command.Operation = OperationList
			conditions := replicated.Conditions{UnixSeconds: startUnixSeconds + uint32(elapsed/time.Second)}
			result, err := d.Apply(index, replicated.AppendConditions(replicated.Encode(&command), conditions))
			if err != nil {
				t.Fatal(err)
			}
			return result
		}
		reading := startUnixSeconds*time.Second + lead
		digest := readList(0, Command{SessionClock: reading}).Digest
		// A command that has waited for the quorum reports an old reading.
		if result := readList(outage, Command{SessionClock: reading, Digest: digest}); result.SessionTime != 0 {
			t.Errorf("lead %v: a running gateway got the session time %v", lead, result.SessionTime)
		}
		var err error
		if d, err = Restore(index, d.EncodeSnapshot()); err != nil {
			t.Fatal(err)
		}
		result := readList(outage, Command{})
		if lag := reading + outage - result.SessionTime; lead > time.Second && (lag < 0 || lag > 2*time.Second) ||
			lead < time.Second && result.SessionTime != 0 {
			t.Errorf("lead %v: a new gateway got the session time %v, which lags by %v", lead, result.SessionTime, lag)
		}
	}
}

func TestWrongClocksOfTheReplicasAdvanceTheSessionClockByABoundedTime(t *testing.T) {
	const startUnixSeconds, resetUnixSeconds, incidentCount = 1_800_000_000, 1000, 5
	for name, test := range map[string]struct {
		runsAfterCorrection bool
		maxAdvance          time.Duration
	}{
		"a gateway runs after each correction": {true, time.Second},
		"all gateways restart at each":         {false, incidentCount * 8 * 24 * time.Hour},
	} {
		d, reading := newFencedDirectory(t), startUnixSeconds*time.Second
		readList := func(unixSeconds uint32, digest uint64) {
			d.conditions.UnixSeconds, reading = unixSeconds, reading+time.Millisecond
			reading = max(reading, d.applyCopy(Command{Operation: OperationList, SessionClock: reading, Digest: digest}).SessionTime)
		}
		for range incidentCount {
			if readList(resetUnixSeconds, 1); test.runsAfterCorrection {
				readList(startUnixSeconds, 1)
			}
			d.conditions.UnixSeconds = startUnixSeconds
			reading = max(reading, d.applyCopy(Command{Operation: OperationList}).SessionTime)
		}
		if advance := reading - startUnixSeconds*time.Second; advance > test.maxAdvance {
			t.Errorf("%s: the session clock has advanced by %v, expected at most %v", name, advance, test.maxAdvance)
		}
	}
}
