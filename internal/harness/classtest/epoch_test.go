package classtest

import (
	"flag"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

var linkSeedCount = flag.Uint64("link-seeds", 1, "number of seeds for each link of TestEpochStaysWithATeacherOnALossyLink")

// memoryStore is the stamping.Store of one device.
type memoryStore struct{ state []byte }

func (s *memoryStore) Load() []byte      { return s.state }
func (s *memoryStore) Save(state []byte) { s.state = state }

// reloadPage ends p, and returns the next session on the same device.
func (p *person) reloadPage() *person {
	p.process.Kill()
	config := participant.Config{Relays: []link.NodeID{firstRelay, secondRelay}, EpochStore: p.store}
	return p.cluster.joinWithConfig(p.identity.Role, p.identity.User, cleanLink, config)
}

// checkEpochs fails unless the epochs that p has seen open were held by users, where "" is a core.
func (p *person) checkEpochs(users ...class.UserID) {
	p.cluster.t.Helper()
	var holders []class.UserID
	for _, event := range p.events {
		if event.Kind == class.EventEpoch {
			// A person's name equals the ID in these tests.
			holders = append(holders, class.UserID(event.Name))
			p.failIf((event.User == "") != (event.Name == ""), "the epoch has only one of User and Name", event)
		}
	}
	p.failIf(!slices.Equal(holders, users), fmt.Sprintf("expected the holders %q", users), fmt.Sprintf("%q", holders))
}

// startSettledClass returns a class with a speaker, and a viewer who has joined after the first epoch.
func startSettledClass(t *testing.T, options clusterOptions) (c *cluster, teacher, speaker, viewer *person) {
	c, teacher = startClass(t, options)
	speaker, _ = startSpeaker(c, teacher)
	c.RunFor(4 * time.Second)
	return c, teacher, speaker, c.joinStudents(1, cleanLink)[0]
}

func TestTeacherReloadsWithoutFloorControl(t *testing.T) {
	c, teacher, speaker, viewer := startSettledClass(t, clusterOptions{})
	teacher.commitRequest(makeDraw(1, 0, 4))
	c.processes[floorNode].Kill()
	teacher = teacher.reloadPage()
	teacher.waitUntilPhase(participant.PhaseOnStage)
	c.RunFor(time.Second)
	viewer.checkHears(teacher, speaker)
	viewer.checkShowsVideo(teacher)
}

func TestNextSessionContinuesAClosedOneWithoutFloorControl(t *testing.T) {
	c, teacher, speaker, viewer := startSettledClass(t, clusterOptions{})
	teacher.commitRequest(makeDraw(1, 0, 4))
	c.processes[floorNode].Kill()
	for range 2 {
		teacher.host.Call(teacher.Close)
		teacher = c.join(link.RoleTeacher, "teacher", cleanLink)
		count := viewer.countHeard(4*time.Second, speaker)[0]
		viewer.failIf(count < 170, "too few of the speaker's 200 frames, apart from the player's wait for the teacher", count)
		viewer.checkHears(teacher, speaker)
		viewer.checkShowsVideo(teacher)
	}
}

func TestSpeakersGoOnWhileTheTeacherHasTwoDevicesWithoutFloorControl(t *testing.T) {
	c, _, speaker, viewer := startSettledClass(t, clusterOptions{})
	c.processes[floorNode].Kill()
	teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(20 * time.Second)
	viewer.checkHears(teacher, speaker)
	viewer.checkShowsVideo(teacher)
}

func TestSecondDeviceKeepsTheClassWhenTheQuorumReturns(t *testing.T) {
	c, first, speaker, viewer := startSettledClass(t, clusterOptions{})
	c.setPartition(true, c.processes[floorNode], firstCore, secondCore)
	second := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(5 * time.Second)
	viewer.checkShowsVideo(second)
	c.setPartition(false, c.processes[floorNode], firstCore, secondCore)
	first.waitUntilDismissed(wire.DismissalReplaced)
	viewer.checkFinalStamp(second, second.commitRequest(makeDraw(1, 0, 4)))
	viewer.checkHears(second, speaker)
	viewer.checkShowsVideo(second)
}

func TestClassGoesOnAfterAllCoresAndRelaysRestartWithoutFloorControl(t *testing.T) {
	c, teacher, speaker, viewer := startSettledClass(t, clusterOptions{hasThirdCore: true})
	teacher.commitRequest(class.Request{Kind: class.RequestBan, User: "banned"})
	teacher.showPages(1, 2, 0)
	for stroke := range uint64(60) {
		teacher.commitRequest(makeDraw(stroke, uint16(stroke%3), 100))
	}
	c.RunFor(100 * time.Millisecond)
	c.processes[floorNode].Pause()
	c.crashNodes(200*time.Millisecond, firstCore, secondCore, thirdCore, firstRelay, secondRelay)
	banned := c.join(link.RoleStudent, "banned", cleanLink)
	joiner := c.checkMediaResumes(teacher, speaker, viewer)
	for _, student := range []*person{viewer, joiner} {
		student.failIf(!student.hasStateOf(teacher), "the board differs from the teacher's", student.state.Index)
	}
	banned.checkWaitsForBanStatus()
	c.processes[floorNode].Resume()
	banned.waitUntilDismissed(wire.DismissalBanned)
	banned.failIf(countFramesOf(speaker, banned.played)+len(banned.shown) > 0, "got more than the teacher's audio", len(banned.shown))
	joiner.checkFinalStamp(teacher, teacher.commitRequest(makeDraw(60, 0, 4)))
}

func TestOtherSpeakersGoOnWhenTheOnlyCoreWithAReleaseDiesWithoutQuorum(t *testing.T) {
	t.Run("the teacher has it", func(t *testing.T) { checkLostRelease(t, false) })
	t.Run("nobody has it", func(t *testing.T) { checkLostRelease(t, true) })
}

func checkLostRelease(t *testing.T, hasReload bool) {
	c, teacher, viewer := startSplitClass(t)
	students := c.joinStudents(2, cleanLink)
	for _, student := range students {
		student.allowsEarlyStamps = true
		teacher.promoteStudent(student)
	}
	c.RunFor(2 * time.Second)
	slot, _ := viewer.state.Stage.FindUser(students[0].identity.User)
	grant := viewer.state.Stage[slot].Grant
	c.setPartition(true, c.processes[secondCore], firstCore, floorNode)
	answer := teacher.commitRequest(class.Request{Kind: class.RequestDemote, User: students[0].identity.User})
	c.processes[floorNode].Kill()
	c.processes[firstCore].Kill()
	if hasReload {
		teacher = teacher.reloadPage()
	}
	c.RunFor(5 * time.Second)
	viewer.failIf(viewer.state.Index >= answer.Index == hasReload, "expected the release only if the teacher has it", viewer.state.Index)
	if !hasReload {
		viewer.checkShowsVideo(teacher)
	}
	viewer.checkHears(teacher, students[1])
	viewer.checkRelease(grant, answer.Stamp.Add(maxReleaseDelay))
}

func TestClassGoesOnAfterAllCoresRestartWithoutFloorControl(t *testing.T) {
	c, teacher, speaker, viewer := startSettledClass(t, clusterOptions{})
	teacher.commitRequest(makeDraw(1, 0, 4))
	c.RunFor(100 * time.Millisecond)
	c.processes[floorNode].Kill()
	c.crashNodes(200*time.Millisecond, firstCore, secondCore)
	c.checkMediaResumes(teacher, speaker, viewer)
}

// checkMediaResumes checks everyone's media 4 s after a restart, and that of a new student, whom it returns.
func (c *cluster) checkMediaResumes(teacher, speaker, viewer *person) *person {
	c.t.Helper()
	c.RunFor(4 * time.Second)
	joiner := c.joinStudents(1, cleanLink)[0]
	teacher.checkHears(speaker)
	for _, student := range []*person{viewer, joiner} {
		student.checkHears(teacher, speaker)
		student.checkShowsVideo(teacher)
	}
	return joiner
}

func TestVideoGoesOnIfOnlyARelayHasAnEventWithoutFloorControl(t *testing.T) {
	c, teacher, viewer := startSplitClass(t)
	c.setPartition(true, c.processes[secondCore], firstCore, floorNode)
	c.setPartition(true, c.processes[secondRelay], firstRelay)
	answer := teacher.commitRequest(makeDraw(1, 0, 4))
	c.RunFor(100 * time.Millisecond)
	c.processes[floorNode].Kill()
	c.processes[firstCore].Kill()
	c.setPartition(false, c.processes[firstRelay], secondCore)
	viewer.checkFinalStamp(teacher, answer)
	c.RunFor(2 * time.Second)
	viewer.checkShowsVideo(teacher)
}

// runWithVanishedSession returns what a viewer plays whose side loses the first session without a message, and gets a second.
func runWithVanishedSession(t *testing.T, hasRelease bool) []wire.Frame {
	c, first, viewer := startSplitClass(t)
	speaker, _ := startSpeaker(c, first)
	speaker.allowsEarlyStamps = true
	c.RunFor(2 * time.Second)
	second := c.join(link.RoleTeacher, "teacher", cleanLink)
	for _, process := range []*kernel.Process{c.processes[secondCore], c.processes[secondRelay], speaker.process, second.process} {
		c.setPartition(true, process, firstCore, firstRelay, floorNode)
	}
	c.setPartition(true, first.process, secondCore, secondRelay)
	var sequence uint32
	if hasRelease {
		sequence = first.submitRequest(class.Request{Kind: class.RequestDemote, User: speaker.identity.User})
	} else {
		first.process.Kill()
		c.processes[floorNode].Kill()
	}
	c.RunFor(3 * time.Second)
	first.failIf(hasRelease && first.answers[sequence].Outcome != class.OutcomeAccepted, "the release is not accepted", first.answers)
	counts := viewer.countHeard(time.Second, second, speaker)
	viewer.failIf(counts[0] < 39 || counts[1] > 0, "expected only the teacher's audio", counts)
	return viewer.played
}

// The viewer's side receives the same in both runs. So no protocol stops the speaker in one, and plays the speaker in the other.
func TestCrashedSessionCannotBeToldFromOneThatReleasesTheSpeaker(t *testing.T) {
	var afterRelease, afterCrash []wire.Frame
	t.Run("runs", func(t *testing.T) {
		t.Run("release", func(t *testing.T) { afterRelease = runWithVanishedSession(t, true) })
		t.Run("crash", func(t *testing.T) { afterCrash = runWithVanishedSession(t, false) })
	})
	if !reflect.DeepEqual(afterRelease, afterCrash) {
		t.Errorf("the viewer's output differs: %d frames after the release, %d after the crash", len(afterRelease), len(afterCrash))
	}
}

func TestTeacherWhoseDeviceCrashesHasOnlyAudioUntilTheQuorumReturns(t *testing.T) {
	c, teacher, speaker, viewer := startSettledClass(t, clusterOptions{})
	c.setPartition(true, c.processes[floorNode], firstCore, secondCore)
	teacher.process.Kill()
	teacher = c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(3 * time.Second)
	counts := viewer.countHeard(time.Second, teacher, speaker)
	viewer.failIf(counts[0] < 39 || counts[1] > 0 || countFramesOf(teacher, viewer.shown) > 0, "expected only the teacher's audio", counts)
	c.setPartition(false, c.processes[floorNode], firstCore, secondCore)
	c.RunFor(1500 * time.Millisecond)
	viewer.checkHears(teacher, speaker)
	viewer.checkShowsVideo(teacher)
	viewer.checkEpochs("teacher")
}

func TestReloadedTeachersVideoWaitsForTheEventsThatTheLastSessionStamped(t *testing.T) {
	c, teacher, viewer := startSplitClass(t)
	c.setPartition(true, c.processes[secondCore], firstCore, floorNode)
	answer := teacher.commitRequest(makeDraw(1, 0, 4))
	c.processes[firstCore].Kill()
	teacher = teacher.reloadPage()
	teacher.waitUntilPhase(participant.PhaseOnStage)
	c.RunFor(2 * time.Second)
	viewer.checkHears(teacher)
	c.setPartition(false, c.processes[secondCore], floorNode)
	c.RunFor(3 * time.Second)
	viewer.checkShowsVideo(teacher)
	viewer.checkFinalStamp(teacher, answer)
}

func TestEpochStaysWithATeacherOnALossyLink(t *testing.T) {
	burstyLink := netem.Params{
		Delay: 80 * time.Millisecond, Jitter: 15 * time.Millisecond, BurstLossRate: 0.4, BurstDuration: 80 * time.Millisecond,
	}
	narrowLink := badLink
	narrowLink.BitsPerSecond, narrowLink.QueueDepth = 400_000, 200*time.Millisecond
	narrowBurstyLink := burstyLink
	narrowBurstyLink.BitsPerSecond, narrowBurstyLink.QueueDepth = narrowLink.BitsPerSecond, narrowLink.QueueDepth
	for name, params := range map[string]netem.Params{
		"independent loss": badLink, "bursts": burstyLink, "narrow": narrowLink, "narrow with bursts": narrowBurstyLink,
	} {
		for seed := range *linkSeedCount {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) { checkEpochStays(t, params, seed) })
		}
	}
}

func checkEpochStays(t *testing.T, params netem.Params, seed uint64) {
	c := startCluster(t, clusterOptions{hasThirdCore: true})
	// A session's number seeds its link.
	c.sessionCount = seed << 8
	viewer := c.join(link.RoleStudent, "viewer", cleanLink)
	teacher := c.join(link.RoleTeacher, "teacher", params)
	teacher.waitUntilPlaying()
	speaker, _ := startSpeaker(c, teacher)
	for stroke := range uint64(600) {
		teacher.submitRequest(makeDraw(stroke, 0, 8))
		c.RunFor(100 * time.Millisecond)
	}
	viewer.checkHears(speaker)
	viewer.checkEpochs("teacher")
}

func TestTeacherWithoutMediaHoldsTheEpoch(t *testing.T) {
	c, teacher, speaker, viewer := startSettledClass(t, clusterOptions{})
	teacher.publishAt = 1 << 62
	c.RunFor(8 * time.Second)
	teacher.commitRequest(makeDraw(1, 0, 4))
	viewer.checkHears(speaker)
	viewer.checkEpochs()
}

func TestCoreThatIsCutOffFromTheTeacherLeavesTheEpochAlone(t *testing.T) {
	c, teacher, speaker, viewer := startSettledClass(t, clusterOptions{hasThirdCore: true})
	c.setPartition(true, c.processes[thirdCore], firstCore, secondCore)
	c.setPartition(true, teacher.process, thirdCore)
	for stroke := range uint64(8) {
		teacher.commitRequest(makeDraw(stroke, 0, 4))
		c.RunFor(time.Second)
	}
	viewer.checkHears(teacher, speaker)
	viewer.checkEpochs()
}

func TestTeacherStampsThroughAPeerOfTheOnlyCoreThatReachesFloorControl(t *testing.T) {
	c, teacher, speaker, viewer := startSettledClass(t, clusterOptions{})
	moderator := c.join(link.RoleModerator, "moderator", cleanLink)
	moderator.waitUntilPlaying()
	c.setPartition(true, c.processes[firstCore], floorNode)
	c.setPartition(true, teacher.process, secondCore)
	moderator.commitRequest(class.Request{Kind: class.RequestDemote, User: speaker.identity.User})
	c.RunFor(2 * time.Second)
	viewer.checkShowsVideo(teacher)
	viewer.checkEpochs()
}

func TestCoreHoldsTheEpochWhileTheTeacherIsCutOff(t *testing.T) {
	c, teacher, speaker, viewer := startSettledClass(t, clusterOptions{})
	viewer.allowsEarlyStamps = true
	c.setPartition(true, teacher.process, firstCore, secondCore)
	c.RunFor(3 * time.Second)
	viewer.checkHears(speaker)
	c.setPartition(false, teacher.process, firstCore, secondCore)
	c.RunFor(4 * time.Second)
	viewer.checkShowsVideo(teacher)
	viewer.checkEpochs("", "teacher")
}

func TestModeratorRunsTheStageWithoutATeacher(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	moderator, speaker := c.join(link.RoleModerator, "moderator", cleanLink), c.join(link.RoleStudent, "speaker", cleanLink)
	moderator.waitUntilPhase(participant.PhaseAudience)
	moderator.promoteStudent(speaker)
	c.RunFor(2 * time.Second)
	moderator.checkHears(speaker)
	// Each core in turn loses its memory, and with it any epoch that it held.
	for _, node := range []link.NodeID{firstCore, secondCore} {
		c.crashNodes(200*time.Millisecond, node)
		c.RunFor(4 * time.Second)
		moderator.checkHears(speaker)
	}
	moderator.commitRequest(class.Request{Kind: class.RequestDemote, User: speaker.identity.User})
}

func TestFullStageHasSixSpeakersAtEveryTimeAcrossAPartition(t *testing.T) {
	c, teacher, viewer := startSplitClass(t)
	students := c.joinStudents(class.StudentSlotCount+1, cleanLink)
	for _, student := range students[:class.StudentSlotCount] {
		student.allowsEarlyStamps = true
		teacher.promoteStudent(student)
	}
	released, next := students[0], students[class.StudentSlotCount]
	c.RunFor(3 * time.Second)
	c.setPartition(true, c.processes[secondCore], firstCore, floorNode)
	c.setPartition(true, released.process, firstCore, firstRelay)
	teacher.commitRequest(class.Request{Kind: class.RequestDemote, User: released.identity.User})
	teacher.promoteStudent(next)
	c.waitUntil("the next speaker is heard", 300*time.Millisecond, func() bool { return countFramesOf(next, teacher.played) > 0 })
	isNext := func(frame wire.Frame) bool { return frame.Payload[0] == byte(next.identity.Session) }
	first := teacher.played[slices.IndexFunc(teacher.played, isNext)]
	c.RunFor(2 * time.Second)
	viewer.checkRelease(viewer.state.Stage[first.Stream.Slot].Grant, first.Capture)
}

func TestNoSpeakerIsHeardAfterTheReleaseWhileItsStampIsDelayed(t *testing.T) {
	c, teacher, speaker, _ := startSettledClass(t, clusterOptions{})
	listener, _ := startSpeaker(c, teacher)
	listener.allowsEarlyStamps = true
	c.RunFor(3 * time.Second)
	slot, _ := teacher.state.Stage.FindUser(speaker.identity.User)
	grant := teacher.state.Stage[slot].Grant
	sequence := teacher.submitRequest(class.Request{Kind: class.RequestDemote, User: speaker.identity.User})
	// A burst on the teacher's uplink begins between the request and its stamp.
	c.RunFor(5 * time.Millisecond)
	teacher.link.SetProfile(c.GetTime(), netem.Profile{Up: netem.Params{Outage: true}, Down: cleanLink})
	teacher.link.SetProfile(c.GetTime()+400*time.Millisecond, netem.Profile{Up: cleanLink, Down: cleanLink})
	c.RunFor(2 * time.Second)
	listener.checkRelease(grant, teacher.answers[sequence].Stamp)
	listener.checkEpochs()
}

func TestRestartedCoresRecoverFromAnotherRelayIfTheFirstDies(t *testing.T) {
	for _, relays := range [][]link.NodeID{{firstRelay, secondRelay}, {secondRelay, firstRelay}} {
		t.Run(fmt.Sprint("relay ", relays[0], " dies"), func(t *testing.T) {
			c, teacher, speaker, _ := startSettledClass(t, clusterOptions{})
			viewer := c.joinWithConfig(link.RoleStudent, "viewer", cleanLink, participant.Config{Relays: relays[1:]})
			c.RunFor(2 * time.Second)
			c.processes[floorNode].Kill()
			c.crashNodes(200*time.Millisecond, firstCore, secondCore)
			// Both relays have subscribed again, and the cores do not yet know that the quorum is lost.
			c.RunFor(900 * time.Millisecond)
			c.processes[relays[0]].Kill()
			c.RunFor(4 * time.Second)
			viewer.checkHears(teacher, speaker)
			viewer.checkShowsVideo(teacher)
		})
	}
}

func TestCoreTakesNoEventThatItHasNotRequested(t *testing.T) {
	for name, role := range map[string]link.Role{"a teacher with a quorum": link.RoleTeacher, "a student without one": link.RoleStudent} {
		t.Run(name, func(t *testing.T) {
			c, _, _, viewer := startSettledClass(t, clusterOptions{})
			if role == link.RoleStudent {
				c.processes[floorNode].Kill()
			}
			raw := connectRaw(c.addClient(role, "raw", cleanLink), firstCore)
			snapshot := class.AppendState(nil, &class.State{Index: 1000})
			raw.host.Call(func(now timeline.Instant) {
				// The next subscription is then ahead of the core.
				viewer.failIf(raw.upstream.Merger.AddSnapshot(now, snapshot) != nil, "the snapshot does not decode", snapshot)
				raw.source.SetDemand(stream.Demand{Active: true, Delay: time.Second})
			})
			c.RunFor(3 * time.Second)
			raw.host.Call(func(timeline.Instant) {
				raw.source.Session.QueueChunk(stream.EventQueue, wire.AppendBody(nil, wire.ChunkSnapshot, snapshot), stream.OriginControl)
				raw.source.RequestFlush()
			})
			c.RunFor(2 * time.Second)
			if count := c.cores[0].GetStats().RefusedChunks; count == 0 || viewer.state.Index >= 1000 {
				t.Errorf("the core has refused %d chunks and the viewer's index is %d, expected a refusal", count, viewer.state.Index)
			}
		})
	}
}
