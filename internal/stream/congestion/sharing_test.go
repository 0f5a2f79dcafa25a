package congestion

import (
	"math/rand/v2"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

// modelViewer is a path that sends its capacity, up to the top layer, and loses lossRate of it in bursts.
type modelViewer struct {
	path         Estimator
	member       Member
	lossRate     float64
	isBehindLine bool
}

// sharingModel is a fluid model of one sender. The line drops what its viewers offer beyond lineRate, unless that is 0.
type sharingModel struct {
	sharing  Sharing
	viewers  []*modelViewer
	random   *rand.Rand
	now      timeline.Instant
	lineRate Rate
}

const modelDemand = 1300 * Kbps

func newSharingModel(seed uint64) *sharingModel {
	return &sharingModel{random: rand.New(rand.NewPCG(seed, seed)), now: 1e9}
}

func (m *sharingModel) addViewers(count int, prefix uint32, lossRate float64, isBehindLine bool) []*modelViewer {
	for range count {
		viewer := &modelViewer{path: NewEstimator(), lossRate: lossRate, isBehindLine: isBehindLine}
		viewer.path.AssumeCapacity(10 * modelDemand)
		m.sharing.AddMember(m.now, &viewer.member, &viewer.path, prefix)
		m.viewers = append(m.viewers, viewer)
	}
	return m.viewers[len(m.viewers)-count:]
}

// runFor returns the mean rate that is offered to the line.
func (m *sharingModel) runFor(duration time.Duration) (meanRate Rate) {
	const packetSize, burstLength = 1000, 4
	for range duration / SharingPeriod {
		var offeredRate Rate
		for _, viewer := range m.viewers {
			if viewer.isBehindLine {
				offeredRate += min(viewer.path.GetCapacity(), modelDemand)
			}
		}
		meanRate += offeredRate / Rate(duration/SharingPeriod)
		for _, viewer := range m.viewers {
			packet, isInBurst := SendRecord{SentAt: m.now}, false
			for index := range int(float64(min(viewer.path.GetCapacity(), modelDemand)) * SharingPeriod.Seconds() / packetSize) {
				if index%burstLength == 0 {
					isInBurst = m.random.Float64() < viewer.lossRate
				}
				isLost := isInBurst || viewer.isBehindLine && m.lineRate > 0 && m.random.Float64() > float64(m.lineRate/offeredRate)
				if viewer.path.period.addOutcome(&packet, isLost); !isLost {
					viewer.path.deliveredSize += packetSize
				}
			}
		}
		m.now = m.now.Add(SharingPeriod)
		m.sharing.Advance(m.now)
	}
	return meanRate
}

// checkLoad fails unless the viewers behind the line use it without overfilling it, from 8 s on.
func (m *sharingModel) checkLoad(t *testing.T) {
	t.Helper()
	m.runFor(8 * time.Second)
	if load := m.runFor(time.Minute) / m.lineRate; load < 0.7 || load > 1.1 {
		t.Errorf("the offered load is %.2f times the line, expected 0.7 to 1.1", load)
	}
}

func countLimited(viewers []*modelViewer) (count int) {
	for _, viewer := range viewers {
		if viewer.path.IsShared() {
			count++
		}
	}
	return count
}

func TestUnrelatedPhonesBehindOneAddressAreNotLimited(t *testing.T) {
	for _, count := range []int{2, 5, 40, 1000} {
		m := newSharingModel(uint64(count))
		for range count {
			m.addViewers(1, 1, 0.05+0.35*m.random.Float64(), false)
		}
		for index := range 600 {
			// One link at a time changes its loss.
			if index%20 == 19 {
				m.viewers[m.random.IntN(count)].lossRate = 0.4 * m.random.Float64()
			}
			if m.runFor(SharingPeriod); countLimited(m.viewers) > 0 {
				t.Fatalf("%d of %d phones are limited in period %d, expected 0", countLimited(m.viewers), count, index)
			}
		}
	}
}

func TestOnlyTheViewersBehindAFullLineAreLimitedUntilItIsWideAgain(t *testing.T) {
	for name, test := range map[string]struct {
		linePrefix, otherPrefix uint32
		lossRate                float64
	}{
		"own address": {1, 2, 0}, "lossy Wi-Fi": {1, 2, 0.15}, "one address with the others": {1, 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			m := newSharingModel(1)
			school, others := m.addViewers(50, test.linePrefix, test.lossRate, true), m.addViewers(100, test.otherPrefix, 0.005, false)
			m.runFor(10 * time.Second)
			m.lineRate = 50 * 400 * Kbps
			m.checkLoad(t)
			if count := countLimited(others); count > len(others)/20 {
				t.Errorf("%d of %d viewers elsewhere are limited, expected at most 5%%", count, len(others))
			}
			m.lineRate = 0
			if m.runFor(25 * time.Second); countLimited(school) > 0 {
				t.Errorf("%d viewers are limited 25 s after the cap, expected 0", countLimited(school))
			}
		})
	}
}

func TestFullEgressLimitsViewersOfManyAddresses(t *testing.T) {
	m := newSharingModel(1)
	for prefix := range uint32(100) {
		m.addViewers(1, prefix, 0.1*float64(prefix%3), true)
	}
	m.runFor(10 * time.Second)
	m.lineRate = 100 * modelDemand / 3
	m.checkLoad(t)
	if bound := m.viewers[0].path.GetPrefixBound(); bound != 0 {
		t.Errorf("the prefix's bound is %.0f kbit/s, expected 0, because other senders have their own egress", bound/Kbps)
	}
	if joiners := m.addViewers(1, 1000, 0, true); countLimited(joiners) != 1 {
		t.Error("a joiner starts without a bound")
	}
}

func TestLossThatTheLoadDoesNotCauseEndsItsLimit(t *testing.T) {
	m := newSharingModel(1)
	viewers := m.addViewers(50, 1, 0, false)
	m.runFor(10 * time.Second)
	for _, viewer := range viewers {
		viewer.lossRate = 0.2
	}
	if m.runFor(40 * time.Second); countLimited(viewers) > 0 {
		t.Errorf("%d viewers are still limited, expected 0", countLimited(viewers))
	}
}

func TestBoundFromAnotherSenderLapsesOnlyOnAPathWithoutMarks(t *testing.T) {
	for lossRate, isLasting := range map[float64]bool{0: false, 0.3: true} {
		m := newSharingModel(1)
		viewer := m.addViewers(1, 1, lossRate, false)[0]
		viewer.path.SetForeignBound(m.now, 200*Kbps)
		if m.runFor(3 * time.Second); viewer.path.GetCapacity() > 300*Kbps || viewer.path.GetPrefixBound() != 0 {
			t.Errorf("the capacity is %.0f kbit/s and the prefix's bound %.0f, expected at most 300 and 0",
				viewer.path.GetCapacity()/Kbps, viewer.path.GetPrefixBound()/Kbps)
		}
		if m.runFor(20 * time.Second); viewer.path.IsShared() != isLasting {
			t.Errorf("at a loss rate of %v, the bound holds after 23 s: %t, expected %t", lossRate, !isLasting, isLasting)
		}
		if viewer.path.SetForeignBound(m.now, 0); viewer.path.IsShared() {
			t.Error("the bound holds after the other sender has ended it")
		}
	}
}

func TestOneMembersForeignBoundLimitsOnlyASmallGroupWithMarks(t *testing.T) {
	for name, test := range map[string]struct {
		count     int
		lossRate  float64
		isLimited bool
	}{"small": {3, 0.3, true}, "small and clean": {3, 0, false}, "large": {40, 0.3, false}} {
		m := newSharingModel(1)
		viewers := m.addViewers(test.count, 1, test.lossRate, false)
		m.runFor(20 * time.Second)
		viewers[0].path.SetForeignBound(m.now, Kbps)
		m.runFor(time.Second)
		if path := &viewers[1].path; path.IsShared() != test.isLimited || path.GetCapacity() < fairCapacity {
			t.Errorf("%s: the other member is limited: %t, to %.0f kbit/s; expected %t, and at least 300",
				name, path.IsShared(), path.GetCapacity()/Kbps, test.isLimited)
		}
		viewers[0].path.SetForeignBound(m.now, 0)
		if m.runFor(time.Second); countLimited(viewers) > 0 {
			t.Errorf("%s: %d members are limited after the bound has ended, expected 0", name, countLimited(viewers))
		}
	}
}

func TestRemovedMembersLeaveNothingBehind(t *testing.T) {
	m := newSharingModel(1)
	for prefix := range uint32(5) {
		m.addViewers(7, prefix, 0, false)
	}
	for removedCount, index := range m.random.Perm(len(m.viewers)) {
		m.sharing.RemoveMember(&m.viewers[index].member)
		m.now = m.now.Add(SharingPeriod)
		if m.sharing.Advance(m.now); len(m.sharing.egress.members) != len(m.viewers)-removedCount-1 {
			t.Fatalf("%d members remain after %d removals", len(m.sharing.egress.members), removedCount+1)
		}
	}
	if len(m.sharing.prefixes) > 0 {
		t.Errorf("%d prefixes remain, expected 0", len(m.sharing.prefixes))
	}
}
