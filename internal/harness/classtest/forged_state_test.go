package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// connectForger returns a client of teacher's session that claims to have the events through index, once the core has asked for them.
func connectForger(teacher *person, index class.EventIndex) *rawClient {
	raw, isAsked := connectRaw(teacher.client, firstCore), false
	raw.host.Call(func(now timeline.Instant) {
		raw.upstream.HandleTeacherChunk = func(_ timeline.Instant, _ *stream.Source, chunk *wire.Chunk) {
			isAsked = isAsked || chunk.Kind == wire.ChunkSubscription && chunk.Subscription.Active
		}
		err := raw.upstream.Merger.AddSnapshot(now, class.AppendState(nil, &class.State{Index: index}))
		teacher.failIf(err != nil, "the snapshot does not decode", err)
		raw.source.SetDemand(stream.Demand{Active: true, Delay: time.Second})
	})
	teacher.cluster.waitUntil("the core asks for the events", 5*time.Second, func() bool { return isAsked })
	return raw
}

func TestCoreWithoutAQuorumTakesNoForgedStateFromTheTeacher(t *testing.T) {
	for name, forgery := range map[string]struct {
		kind          wire.ChunkKind
		signatureSize int
	}{
		"unsigned snapshot": {wire.ChunkSnapshot, 0}, "snapshot with a wrong signature": {wire.ChunkSnapshot, 8},
		"unsigned event": {wire.ChunkEvent, 0}, "event with a wrong signature": {wire.ChunkEvent, 8},
	} {
		t.Run(name, func(t *testing.T) {
			c, teacher, _, viewer := startSettledClass(t, clusterOptions{})
			c.setPartition(true, c.processes[floorNode], firstCore, secondCore)
			teacher.process.Kill()
			lastIndex := viewer.state.Index
			index, body := lastIndex+1, class.AppendEvent(nil, &class.Event{Index: lastIndex + 1, Stamp: 1, Kind: class.EventHandsLowered})
			if forgery.kind == wire.ChunkSnapshot {
				index, body = 1000, class.AppendState(nil, &class.State{Index: 1000})
			}
			raw := connectForger(teacher, index)
			raw.sendChunks(wire.AppendBody(nil, forgery.kind, append(body, make([]byte, forgery.signatureSize)...)))
			c.RunFor(3 * time.Second)
			viewer.failIf(viewer.state.Index != lastIndex, "has a state that is not in the log", viewer.state.Index)

			raw.process.Kill()
			c.setPartition(false, c.processes[floorNode], firstCore, secondCore)
			moderator := c.join(link.RoleModerator, "moderator", cleanLink)
			moderator.commitRequest(class.Request{Kind: class.RequestBan, User: viewer.identity.User})
			viewer.waitUntilDismissed(wire.DismissalBanned)
		})
	}
}

func TestCoresRecoverTheBoardAndBansFromATeacherWhoJoinedLate(t *testing.T) {
	c, teacher, speaker, viewer := startSettledClass(t, clusterOptions{hasThirdCore: true})
	teacher.commitRequest(class.Request{Kind: class.RequestBan, User: "banned"})
	teacher.showPages(1, 2, 0)
	for stroke := range uint64(60) {
		if teacher.commitRequest(makeDraw(stroke, uint16(stroke%3), 100)); stroke == 30 {
			c.RunFor(4 * time.Second)
			teacher = teacher.reloadPage()
			c.RunFor(4 * time.Second)
		}
	}
	c.RunFor(100 * time.Millisecond)
	c.processes[floorNode].Kill()
	c.crashNodes(200*time.Millisecond, firstCore, secondCore, thirdCore, firstRelay, secondRelay)
	joiner := c.checkMediaResumes(teacher, speaker, viewer)
	joiner.failIf(!joiner.hasStateOf(viewer), "the board differs from an earlier viewer's", joiner.state.Index)
	banned := c.join(link.RoleStudent, "banned", cleanLink)
	banned.failIf(banned.countHeard(4*time.Second, teacher)[0] > 0, "heard the teacher", len(banned.played))
}

func TestCoresRecoverAPageThatTheTeacherGotWithADelta(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	viewer := c.joinStudents(1, cleanLink)[0]
	const strokeCount = 1300
	for stroke := range uint64(strokeCount) {
		// The first reload makes the core encode the page, and the second reuses that encoding.
		if teacher.commitRequest(makeDraw(stroke, 0, 180)); stroke >= strokeCount-2 {
			c.RunFor(3 * time.Second)
			teacher = teacher.reloadPage()
			c.waitUntil("the teacher has the page", 20*time.Second, func() bool { return teacher.state.Board.GetSize() > 0 })
		}
	}
	c.processes[floorNode].Kill()
	c.restartNodes(firstCore, secondCore, firstRelay, secondRelay)
	joiner := c.joinStudents(1, cleanLink)[0]
	c.RunFor(40 * time.Second)
	joiner.failIf(!joiner.hasStateOf(viewer), "the board differs from an earlier viewer's", joiner.readStatus().MissingPageCount)
}

func TestSpeakersResumeBeforeTheTeacherHasUploadedALongHistory(t *testing.T) {
	c, teacher, speaker, viewer := startSettledClass(t, clusterOptions{})
	teacher.showPages(1, 2, 0)
	for stroke := range uint64(2200) {
		switch teacher.commitRequest(makeDraw(stroke, uint16(stroke/800), 180)); stroke {
		case 20:
			c.RunFor(4 * time.Second)
			teacher = teacher.reloadPage()
		case 1000:
			teacher.commitRequest(class.Request{Kind: class.RequestBan, User: "banned"})
		}
	}
	uplink := cleanLink
	uplink.BitsPerSecond, uplink.QueueDepth = 1_000_000, 100*time.Millisecond
	teacher.link.SetProfile(c.GetTime(), netem.Profile{Up: uplink, Down: cleanLink})
	c.RunFor(3 * time.Second)
	c.processes[floorNode].Kill()
	c.crashNodes(200*time.Millisecond, firstCore, secondCore, firstRelay, secondRelay)
	c.RunFor(4 * time.Second)
	viewer.checkHears(teacher, speaker)
	joiner, banned := c.joinStudents(1, cleanLink)[0], c.join(link.RoleStudent, "banned", cleanLink)
	viewer.checkShowsVideo(teacher)
	c.RunFor(90 * time.Second)
	joiner.failIf(!joiner.hasStateOf(viewer), "the board differs from an earlier viewer's", joiner.readStatus().MissingPageCount)
	banned.failIf(len(banned.played) > 0, "heard the class", len(banned.played))
}
