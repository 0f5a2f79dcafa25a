package load

import (
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"
)

// startExchanges returns the exchange of one machine for each key.
func startExchanges(t *testing.T, keys ...string) (exchanges []*exchange) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.77.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	address := netip.MustParseAddrPort(listener.Addr().String())
	listener.Close()
	for index, key := range keys {
		e, err := startExchange(index, address, key)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(e.close)
		exchanges = append(exchanges, e)
	}
	return exchanges
}

func TestLateMachineGetsTheResultThatLeftItOut(t *testing.T) {
	exchanges := startExchanges(t, "key", "key")
	r := round{name: "readings", machineCount: 2, deadline: time.Now()}
	for index, e := range exchanges {
		result, err := combineValues(t.Context(), e, r, 10+index, func(all []int) ([]int, error) { return all, nil })
		if err != nil || !slices.Equal(result, []int{10}) {
			t.Errorf("machine %d got %v, %v, expected [10]", index, result, err)
		}
	}
}

func TestMachineWithAnotherKeyIsRefused(t *testing.T) {
	err := startExchanges(t, "key", "other")[1].waitForMachines(t.Context(), "launch", 2)
	if err == nil || !strings.Contains(err.Error(), "the machines differ in their scenario") {
		t.Errorf("error = %v", err)
	}
}

func TestClockProbeBoundsItsError(t *testing.T) {
	reading, err := startExchanges(t, "key", "key")[1].probeClock(t.Context(), 0, 2)
	// Both exchanges read the same clock, so the true offset is 0. Halving rounds by a nanosecond.
	if err != nil || reading.Uncertainty <= 0 || reading.Offset.Abs() > reading.Uncertainty+1 {
		t.Errorf("reading = %+v, %v", reading, err)
	}
}

func TestClockThatDriftsBeyondTheCountedErrorVoidsTheRun(t *testing.T) {
	first := ClockReading{Offset: 7 * time.Millisecond, Uncertainty: time.Millisecond}
	for drift, expected := range map[time.Duration]bool{time.Millisecond: true, -3 * time.Millisecond: false} {
		last := ClockReading{Offset: first.Offset + drift, Uncertainty: time.Millisecond}
		p := ProcessReport{ClockError: 6 * time.Millisecond, Machines: []MachineReport{{}, {ClockError: first.getErrorAt(last)}}}
		if c := p.getMachineChecks()[0]; c.Passed != expected || c.Target != generatorTarget {
			t.Errorf("a drift of %v gives %+v, expected passed = %v", drift, c, expected)
		}
	}
}
