package stamping

import (
	"flag"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"testing"
)

// This file searches every state of a model of the stamping rules in docs/floor.md.
//
// The model has no cores. A message that was ever sent can arrive anywhere, at any later time, any number of
// times, or never. That includes whatever a core can do by restarting, pausing or being partitioned. For the same
// reason a client is not a state: each check tries every prefix of the log with every frame, watermark and stamp.

var largeModel = flag.Bool("large-model", false, "also search the model that takes minutes")

const (
	maxLogLength = 5
	holderCount  = 2
	// modelLifetime is class.WatermarkLifetime in ticks.
	modelLifetime = 2
	// noEpoch files the frames of a session that has held no epoch. They follow every stamp.
	noEpoch = maxLogLength + 1
)

type modelBounds struct{ logLength, lastTick int8 }

// mutation removes one rule.
type mutation string

const (
	noMutation              mutation = ""
	restartKeepsEpoch       mutation = "rule 1: a restarted holder adopts the epoch of its earlier process"
	epochLeavesEvents       mutation = "rule 1: a new epoch leaves the waiting events without a stamp"
	neverClaimsAgain        mutation = "rule 1: a holder that has lost its epoch claims no other"
	stampsPastEpoch         mutation = "rule 2: a holder stamps the events of a later epoch"
	stampIgnoresFrames      mutation = "rule 2: a stamp may precede a frame that was sent"
	stampIgnoresWatermarks  mutation = "rule 2: a stamp may precede a watermark that was sent"
	frameKeepsOldMark       mutation = "rule 3: a frame lacks the mark of the last stamp"
	watermarkKeepsGrant     mutation = "rule 3: a watermark names a grant whose release is stamped"
	coreUsesEarlierStamp    mutation = "rule 4: an event may take the stamp of an earlier event"
	commitsAnyEpoch         mutation = "rule 4: floor control takes a stamp of any epoch"
	reportSkipsStamps       mutation = "rule 4: floor control takes a stamp before the earlier ones"
	videoIgnoresMark        mutation = "rule 5: video is shown before its mark is applied"
	videoIgnoresEpoch       mutation = "rule 5: video of an earlier epoch is shown"
	videoNeedsNoEpoch       mutation = "rule 5: video of a session without an epoch is shown"
	speakerIgnoresGrant     mutation = "rule 6: a watermark counts although it names no applied grant"
	speakerIgnoresEpoch     mutation = "rule 6: a watermark of an earlier epoch counts"
	speakerNeedsNoWatermark mutation = "rule 6: a speaker is played without a watermark"
	grantCountsFromArrival  mutation = "rule 6: a grant counts from when the client applies it, not from its stamp"
	grantCountsInLaterEpoch mutation = "rule 6: a grant's stamp counts in a later epoch"
	grantCountsUnapplied    mutation = "rule 6: a grant's stamp counts before the grant is applied"
	grantNeedsWatermark     mutation = "rule 6: a grant's stamp does not count"
	grantStartsAtOnce       mutation = "rule 7: a grant starts within the lifetime of the release before it"
	storesAfterUse          mutation = "rule 8: a holder saves its state after it has sent a stamp"
	sealedEpochStamps       mutation = "rule 8: a session stamps in an epoch that is sealed"
	storeHasNoLock          mutation = "rule 8: a second session resumes an epoch while the first is running"
)

type entryKind int8

const (
	entryStroke entryKind = iota + 1
	// entryRelease and entryGrant change the one slot, any number of times.
	entryRelease
	entryGrant
	entryEpoch
)

// modelStamp is ordered by epoch, then by time.
type modelStamp struct{ epoch, time int8 }

func (s modelStamp) precedes(other modelStamp) bool {
	return s.epoch < other.epoch || s.epoch == other.epoch && s.time < other.time
}

type modelEntry struct {
	kind   entryKind
	holder int8
	final  modelStamp
}

// modelHolder is a teacher's session or a core.
type modelHolder struct {
	epoch, index, nextStamp int8
	// The epochs through startIndex name earlier processes.
	startIndex int8
	isSealed   bool
}

// sentTimes holds a time for each epoch and event index. Times start at 1, and 0 means that nothing was sent.
type sentTimes [noEpoch + 1][maxLogLength + 1]int8

type modelState struct {
	now, length, finalIndex int8
	// log is indexed from 1. The kind of log[0] is entryRelease if the class starts without a speaker.
	log     [maxLogLength + 1]modelEntry
	holders [holderCount]modelHolder
	// frames holds the latest time for each mark, and watermarks that for each result of getSlotChange, because
	// a later one permits all that an earlier one does.
	stamps, frames, watermarks sentTimes
}

func (s *modelState) getEpochAt(index int8) int8 {
	for ; index > 0 && s.log[index].kind != entryEpoch; index-- {
	}
	return index
}

// findEntry returns the first entry of kind after the index after, or 0.
func (s *modelState) findEntry(kind entryKind, after int8) int8 {
	for index := after + 1; index <= s.length; index++ {
		if s.log[index].kind == kind {
			return index
		}
	}
	return 0
}

func (s *modelState) isSlotFree(index int8) bool {
	return s.log[s.getSlotChange(index)].kind == entryRelease
}

// getSlotChange returns the last release or grant through index, or 0 if there is none.
func (s *modelState) getSlotChange(index int8) int8 {
	for ; index > 0 && s.log[index].kind != entryRelease && s.log[index].kind != entryGrant; index-- {
	}
	return index
}

type model struct {
	modelBounds
	mutation mutation
}

func (m *model) commitThrough(s *modelState, index int8, stamp modelStamp) {
	stamp.time = max(stamp.time, s.log[s.finalIndex].final.time)
	for ; s.finalIndex < index; s.finalIndex++ {
		s.log[s.finalIndex+1].final = stamp
	}
}

func (m *model) claimEpoch(s modelState, holder, time int8) modelState {
	s.length++
	s.log[s.length] = modelEntry{kind: entryEpoch, holder: holder}
	if m.mutation != epochLeavesEvents || s.finalIndex == s.length-1 {
		m.commitThrough(&s, s.length, modelStamp{s.length, time})
	}
	return s
}

// receiveHead tells a holder, whose clock shows clock, of the log's first index entries.
func (m *model) receiveHead(s modelState, holder, index, clock int8) modelState {
	h, epoch := &s.holders[holder], s.getEpochAt(index)
	if epoch > max(h.epoch, h.startIndex) && s.log[epoch].holder == holder {
		h.epoch, h.index, h.nextStamp, h.isSealed = epoch, epoch, s.log[epoch].final.time, false
	}
	canStamp := h.epoch != 0 && (!h.isSealed || m.mutation == sealedEpochStamps)
	if canStamp && index > h.index && (epoch == h.epoch || m.mutation == stampsPastEpoch) {
		h.index, h.nextStamp = index, max(h.nextStamp, clock)
		s.stamps[h.epoch][index] = h.nextStamp
	}
	return s
}

func (m *model) sendFrame(s modelState, holder, capture int8) modelState {
	h := &s.holders[holder]
	epoch, mark := h.epoch, h.index
	for mark > epoch && (s.stamps[epoch][mark] == 0 || s.stamps[epoch][mark] > capture || m.mutation == frameKeepsOldMark) {
		mark--
	}
	if epoch == 0 {
		epoch, capture = noEpoch, 1
	}
	s.frames[epoch][mark] = max(s.frames[epoch][mark], capture)
	if m.mutation != stampIgnoresFrames && h.epoch != 0 && !h.isSealed {
		h.nextStamp = max(h.nextStamp, capture+1)
	}
	return s
}

func (m *model) sendWatermark(s modelState, holder int8) modelState {
	h := &s.holders[holder]
	if h.epoch == 0 {
		return s
	}
	change := s.getSlotChange(h.index)
	if m.mutation == watermarkKeepsGrant {
		change = 0
	}
	s.watermarks[h.epoch][change] = s.now
	if m.mutation != stampIgnoresWatermarks && !h.isSealed {
		h.nextStamp = max(h.nextStamp, s.now)
	}
	return s
}

// commitStamp lets floor control take a report, which has the holder's stamps through index in order.
func (m *model) commitStamp(s modelState, epoch, index int8) modelState {
	stamp := modelStamp{epoch, s.stamps[epoch][index]}
	if m.mutation == commitsAnyEpoch {
		// Floor control then takes the stamp for one of the current epoch, and for every event that waits.
		stamp.epoch, index = s.getEpochAt(s.length), s.length
	}
	if m.mutation == coreUsesEarlierStamp {
		index = s.length
	}
	if stamp.time == 0 || stamp.epoch != s.getEpochAt(s.length) {
		return s
	}
	for earlier, time := range s.stamps[epoch][:index] {
		if time != 0 && m.mutation != reportSkipsStamps {
			m.commitThrough(&s, int8(earlier), modelStamp{stamp.epoch, time})
		}
	}
	m.commitThrough(&s, index, stamp)
	return s
}

// restartHolder loses the holder's memory.
func (m *model) restartHolder(s modelState, holder int8) modelState {
	s.holders[holder] = modelHolder{}
	for index, entry := range s.log {
		if entry.kind == entryEpoch && entry.holder == holder && m.mutation != restartKeepsEpoch {
			s.holders[holder].startIndex = int8(index)
		}
	}
	return s
}

// reloadHolder ends a session, and gives the next its sealed state, from the Store or through a core.
func (m *model) reloadHolder(s modelState, holder int8) modelState {
	saved := s.holders[holder]
	if m.mutation == storesAfterUse {
		saved.index = saved.epoch
	}
	s = m.restartHolder(s, holder)
	h := &s.holders[holder]
	h.epoch, h.index, h.isSealed = saved.epoch, saved.index, saved.epoch != 0
	return s
}

// sealEpoch lets a holder give up stamping, and go on running.
func (m *model) sealEpoch(s modelState, holder int8) modelState {
	if h := &s.holders[holder]; h.epoch != 0 {
		h.nextStamp, h.isSealed = 0, true
	}
	return s
}

// shareSeal lets both holders continue one sealed epoch.
func (m *model) shareSeal(s modelState, holder int8) modelState {
	if h, other := &s.holders[holder], s.holders[1-holder]; other.epoch > h.epoch && (other.isSealed || m.mutation == storeHasNoLock) {
		h.epoch, h.index, h.nextStamp, h.isSealed = other.epoch, other.index, 0, true
	}
	return s
}

type visitor func(action string, first, second int8, next modelState)

func (m *model) expandLog(s *modelState, visit visitor) {
	if s.length == m.logLength {
		return
	}
	slotChange := entryRelease
	if s.isSlotFree(s.length) {
		slotChange = entryGrant
	}
	for _, kind := range []entryKind{entryStroke, slotChange} {
		if kind != entryStroke || s.findEntry(kind, 0) == 0 {
			next := *s
			next.length++
			next.log[next.length].kind = kind
			visit("append", int8(kind), 0, next)
		}
	}
	// The holders are alike, so the first epoch is that of holder 0.
	for holder := range min(holderCount, s.getEpochAt(s.length)+1) {
		visit("claim", holder, s.now, m.claimEpoch(*s, holder, s.now))
		visit("claim", holder, 1, m.claimEpoch(*s, holder, 1))
	}
}

func (m *model) expand(s *modelState, visit visitor) {
	if s.now < m.lastTick {
		next := *s
		next.now++
		visit("tick", 0, 0, next)
	}
	m.expandLog(s, visit)
	for holder := range int8(holderCount) {
		for index := int8(1); index <= s.length; index++ {
			visit("head", holder, index, m.receiveHead(*s, holder, index, s.now))
			visit("headAfterClockStep", holder, index, m.receiveHead(*s, holder, index, 1))
		}
		visit("frame", holder, s.now, m.sendFrame(*s, holder, s.now))
		visit("frame", holder, 1, m.sendFrame(*s, holder, 1))
		visit("watermark", holder, 0, m.sendWatermark(*s, holder))
		visit("restart", holder, 0, m.restartHolder(*s, holder))
		visit("reload", holder, 0, m.reloadHolder(*s, holder))
		visit("seal", holder, 0, m.sealEpoch(*s, holder))
		visit("shareSeal", holder, 0, m.shareSeal(*s, holder))
	}
	for epoch := int8(1); epoch <= s.length; epoch++ {
		for index := epoch + 1; index <= s.length; index++ {
			visit("commit", epoch, index, m.commitStamp(*s, epoch, index))
		}
	}
}

// canShowFrame is rule 5, at a client that has applied the log through applied.
func (m *model) canShowFrame(s *modelState, applied, mark int8) bool {
	return (mark <= applied || m.mutation == videoIgnoresMark) && (mark != 0 || m.mutation == videoNeedsNoEpoch) &&
		(mark >= s.getEpochAt(applied) || m.mutation == videoIgnoresEpoch)
}

// getSpeakerLimit is rule 6 for epochs and watermarks. It returns the capture time before which that client plays a speaker.
func (m *model) getSpeakerLimit(s *modelState, applied int8) (limit int8) {
	epoch := s.getEpochAt(applied)
	if m.mutation == speakerNeedsNoWatermark {
		return s.now + modelLifetime
	}
	if epoch != 0 {
		limit = s.log[epoch].final.time + modelLifetime
	}
	for watermarkEpoch, times := range &s.watermarks {
		for change, time := range times {
			namesGrant := int8(change) <= applied && s.log[change].kind != entryRelease || m.mutation == speakerIgnoresGrant
			if time != 0 && namesGrant && (int8(watermarkEpoch) >= epoch || m.mutation == speakerIgnoresEpoch) {
				limit = max(limit, time+modelLifetime)
			}
		}
	}
	return limit
}

// showsFrameEarly is T10: the client shows a frame at or after the final stamp of an event that it lacks.
func (m *model) showsFrameEarly(s *modelState, applied int8) bool {
	for epoch, captures := range &s.frames {
		for mark, capture := range captures {
			position := modelStamp{max(int8(epoch), s.getEpochAt(applied)), capture}
			isShown := capture != 0 && m.canShowFrame(s, applied, int8(mark))
			if isShown && applied < s.finalIndex && !position.precedes(s.log[applied+1].final) {
				return true
			}
		}
	}
	return false
}

// getGrantLimits is rule 6 for grants. It returns the limit that each stamp gives with which that client can have its grant.
// A limit belongs to the epoch of its stamp, and counts unless the client has applied a later one.
func (m *model) getGrantLimits(s *modelState, applied int8) (limits []modelStamp) {
	grant, epoch := s.getSlotChange(applied), s.getEpochAt(applied)
	if next := s.findEntry(entryGrant, applied); next != 0 && m.mutation == grantCountsUnapplied {
		grant = next
	}
	if s.log[grant].kind != entryGrant || m.mutation == grantNeedsWatermark || grant < epoch && m.mutation != grantCountsInLaterEpoch {
		return nil
	}
	for _, stamp := range s.getClientStamps(grant) {
		if stamp.time == 0 {
			continue
		}
		if m.mutation == grantCountsFromArrival {
			stamp.time = s.now
		}
		limits = append(limits, modelStamp{max(stamp.epoch, epoch), stamp.time + modelLifetime})
	}
	return limits
}

// getClientStamps returns the holder's stamp of the event index, and the final one. A time is 0 if there is none yet.
func (s *modelState) getClientStamps(index int8) [2]modelStamp {
	epoch := s.getEpochAt(index)
	return [2]modelStamp{{epoch, s.getEarliestStamp(epoch, index)}, s.log[index].final}
}

// missesShortGrant reports whether a client that has just applied a grant, and gets no watermark, plays nothing of its speaker.
func (m *model) missesShortGrant(s *modelState, applied int8) bool {
	return s.log[applied].kind == entryGrant && s.getClientStamps(applied)[0].time != 0 && len(m.getGrantLimits(s, applied)) == 0
}

// playsNonSpeaker is T9: a client without the next release plays its speaker after the grant's end, or while another client of
// the same epoch plays the slot's next speaker.
func (m *model) playsNonSpeaker(s *modelState, applied int8) bool {
	release := s.findEntry(entryRelease, applied)
	if release == 0 || s.isSlotFree(applied) {
		return false
	}
	grant, end := s.findEntry(entryGrant, release), s.log[release].final
	end.time += modelLifetime
	limits := append(m.getGrantLimits(s, applied), modelStamp{s.getEpochAt(applied), m.getSpeakerLimit(s, applied)})
	return slices.ContainsFunc(limits, func(limit modelStamp) bool {
		releaseStamp, grantStamp := s.getEarliestStamp(limit.epoch, release), s.getEarliestStamp(limit.epoch, grant)
		if m.mutation != grantStartsAtOnce {
			releaseStamp += modelLifetime
		}
		return release <= s.finalIndex && end.precedes(limit) || grant != 0 && grantStamp != 0 && max(releaseStamp, grantStamp) < limit.time
	})
}

// getEarliestStamp returns the earliest stamp of epoch with which any client can get the event index, or 0.
func (s *modelState) getEarliestStamp(epoch, index int8) int8 {
	for _, time := range s.stamps[epoch][index:] {
		if time != 0 {
			return time
		}
	}
	return 0
}

// canProgress reports whether holder gets every event its final stamp, and its next frame and a speaker to a client, once its
// messages arrive. The current holder needs no new epoch for that. Its media, and those of a sealed epoch, need no floor control.
func (m *model) canProgress(s modelState, holder int8) bool {
	s = m.receiveHead(s, holder, s.length, s.now)
	h := &s.holders[holder]
	if h.isSealed && h.index == s.length && !m.hasMedia(s, holder) {
		return false
	}
	if h.epoch == 0 || h.isSealed || h.epoch != s.getEpochAt(s.length) && m.mutation != neverClaimsAgain {
		if s.length == m.logLength {
			return true
		}
		s = m.receiveHead(m.claimEpoch(s, holder, s.now), holder, s.length+1, s.now)
	}
	return m.hasMedia(s, holder) && m.commitStamp(s, h.epoch, h.index).finalIndex == s.length
}

func (m *model) hasMedia(s modelState, holder int8) bool {
	s = m.sendWatermark(s, holder)
	return m.canShowFrame(&s, s.length, s.holders[holder].index) && (s.isSlotFree(s.length) || m.getSpeakerLimit(&s, s.length) > s.now)
}

// findViolation names the property that s breaks, or returns "".
func (m *model) findViolation(s *modelState) string {
	for applied := range s.length + 1 {
		if m.showsFrameEarly(s, applied) {
			return "T10"
		}
		if m.playsNonSpeaker(s, applied) {
			return "T9"
		}
		if m.missesShortGrant(s, applied) {
			return "progress"
		}
	}
	for holder := range int8(holderCount) {
		if !m.canProgress(*s, holder) {
			return "progress"
		}
	}
	return ""
}

// search visits every reachable state, breadth first. It returns their number, and the first violation with a shortest trace.
func (m *model) search() (stateCount int, violation, trace string) {
	type visit struct {
		action        string
		first, second int8
		parent        int32
	}
	queue, visits := []modelState{{now: 1}, {now: 1}}, []visit{{}, {}}
	queue[1].log[0].kind = entryRelease
	// Among 60 million states, two have the same hash with a probability of 0.01%.
	seed := maphash.MakeSeed()
	seen := map[uint64]bool{maphash.Comparable(seed, queue[0]): true, maphash.Comparable(seed, queue[1]): true}
	for index := 0; len(queue) > 0; index, queue = index+1, queue[1:] {
		state := queue[0]
		if violation = m.findViolation(&state); violation != "" {
			var steps []string
			for step := visits[index]; step.action != ""; step = visits[step.parent] {
				steps = append(steps, fmt.Sprintf("%s(%d,%d)", step.action, step.first, step.second))
			}
			slices.Reverse(steps)
			return len(visits), violation, strings.Join(steps, " ")
		}
		m.expand(&state, func(action string, first, second int8, next modelState) {
			for holder := range next.holders {
				if h := &next.holders[holder]; h.startIndex <= h.epoch {
					h.startIndex = 0 // It has no effect then.
				}
			}
			if next == state {
				return
			}
			if hash := maphash.Comparable(seed, next); !seen[hash] {
				seen[hash], queue, visits = true, append(queue, next), append(visits, visit{action, first, second, int32(index)})
			}
		})
	}
	return len(visits), "", ""
}

func TestModelKeepsOrderAndMakesProgress(t *testing.T) {
	bounds := []modelBounds{{logLength: 3, lastTick: 2}, {logLength: 4, lastTick: 1}}
	if *largeModel {
		bounds = append(bounds, []modelBounds{{logLength: 3, lastTick: 4}, {logLength: 4, lastTick: 2}, {logLength: 5, lastTick: 1}}...)
	}
	for _, bound := range bounds {
		stateCount, violation, trace := (&model{modelBounds: bound}).search()
		t.Logf("%+v: %d states", bound, stateCount)
		if violation != "" {
			t.Errorf("%+v: %s is violated by %s", bound, violation, trace)
		}
	}
}

func TestModelCatchesAMutationOfEachRule(t *testing.T) {
	for mutated, expected := range map[mutation]string{
		restartKeepsEpoch: "T10", epochLeavesEvents: "progress", neverClaimsAgain: "progress",
		stampsPastEpoch: "T10", stampIgnoresFrames: "T10", stampIgnoresWatermarks: "T9",
		frameKeepsOldMark: "T10", watermarkKeepsGrant: "T9", coreUsesEarlierStamp: "T10", commitsAnyEpoch: "T10",
		videoIgnoresMark: "T10", videoIgnoresEpoch: "T10", videoNeedsNoEpoch: "T10",
		speakerIgnoresGrant: "T9", speakerIgnoresEpoch: "T9", speakerNeedsNoWatermark: "T9",
		grantCountsFromArrival: "T9", grantCountsInLaterEpoch: "T9", grantCountsUnapplied: "T9", grantNeedsWatermark: "progress",
		reportSkipsStamps: "T9", grantStartsAtOnce: "T9", storesAfterUse: "T10", storeHasNoLock: "T10", sealedEpochStamps: "T9",
	} {
		t.Run(string(mutated), func(t *testing.T) {
			t.Parallel()
			stateCount, violation, trace := (&model{modelBounds{logLength: 4, lastTick: 2}, mutated}).search()
			if t.Logf("%d states: %s", stateCount, trace); violation != expected {
				t.Errorf("the violation is %q, expected %q", violation, expected)
			}
		})
	}
}
