package classtest

import (
	"bytes"
	"crypto/sha256"
	"flag"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/board"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

var slideViewerCount = flag.Int("slide-viewers", 300, "audience for which floor control's reads of slides are counted")

// slideSize is a page of dense text, as the teacher's page encodes it.
const slideSize = 100_000

// worstLink is the low end of the reference workload's bad links.
var worstLink = netem.Params{
	Delay: 40 * time.Millisecond, Jitter: 8 * time.Millisecond, LossRate: 0.4, BitsPerSecond: 400_000, QueueDepth: 200 * time.Millisecond,
}

// makeSlideImage returns the image of a slide. The tests upload page N first as slide N+1.
func makeSlideImage(id class.SlideID) []byte {
	image := make([]byte, slideSize)
	_, _ = rand.NewChaCha8([32]byte{byte(id)}).Read(image) // It never fails.
	return image
}

func (p *person) handleSlide(_ timeline.Instant, id class.SlideID, image []byte) {
	p.failIf(p.slides[id] || !bytes.Equal(image, makeSlideImage(id)), "slide is repeated or corrupt", id)
	p.slides[id] = true
}

func (p *person) hasSlideOf(page uint16) bool { return p.slides[class.SlideID(page+1)] }

// observePrefetch returns the slides that have arrived before their keys. It checks that they reveal nothing.
func (p *person) observePrefetch() map[class.SlideID]bool {
	prefetched := make(map[class.SlideID]bool)
	p.ObserveEncryptedSlides(func(_ timeline.Instant, id class.SlideID, encrypted []byte) {
		image := makeSlideImage(id)
		p.failIf(len(encrypted) != len(image) || bytes.Contains(encrypted, image[:16]), "a prefetched slide is not encrypted", id)
		prefetched[id] = true
	})
	return prefetched
}

func (c *cluster) uploadSlides(pageCount uint16) {
	for page := range pageCount {
		image := makeSlideImage(class.SlideID(page + 1))
		write := floor.SlideWrite{
			Page: page, Image: board.SlideImage{Digest: sha256.Sum256(image), Size: len(image), Width: 1240, Height: 1754},
		}
		for data := range slices.Chunk(image, floor.ChunkSize) {
			write.Data = data
			storedSize := write.Offset
			c.gateway.Call(func(now timeline.Instant) {
				c.directory.WriteSlide(now, c.route, write, func(progress floor.SlideProgress, _ error) {
					storedSize = progress.StoredSize
				})
			})
			c.waitUntil("the chunk is stored", time.Second, func() bool { return storedSize > write.Offset })
			write.Offset = storedSize
		}
	}
}

// turnPage returns the time for which student shows the page without its slide.
func (p *person) turnPage(page uint16, student *person, timeout time.Duration) time.Duration {
	c := p.cluster
	c.t.Helper()
	p.commitRequest(makeShowPage(page))
	c.waitUntil("the page is shown", 2*time.Second, func() bool { return student.state.Board.CurrentPage == page })
	start := c.GetTime()
	c.waitUntil("the shown slide is there", timeout, func() bool { return student.hasSlideOf(page) })
	student.failIf(student.state.Board.GetSlide(page).ID != class.SlideID(page+1), "page has another slide",
		student.state.Board.GetSlide(page))
	return c.GetTime() - start
}

func countMissedFrames(played []wire.Frame) (count uint32) {
	for index := 1; index < len(played); index++ {
		count += played[index].Sequence - played[index-1].Sequence - 1
	}
	return count
}

func TestSlidesArriveAheadOfThePageTurnAndBelowAudio(t *testing.T) {
	for name, limits := range map[string]struct {
		link netem.Params
		// pageDuration is the time for which the teacher stays on a page, and jumpTimeout the wait for a distant one.
		pageDuration, jumpTimeout time.Duration
	}{
		"clean":                    {cleanLink, 4 * time.Second, time.Second},
		"40% loss":                 {badLink, 10 * time.Second, 3 * time.Second},
		"40% loss with 400 kbit/s": {worstLink, 30 * time.Second, 15 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{})
			teacher.videoSize = 750
			c.uploadSlides(30)
			student := c.joinStudents(1, limits.link)[0]
			prefetched, start := student.observePrefetch(), c.GetTime()
			c.waitUntil("a joiner has the shown slide", limits.jumpTimeout+time.Second, func() bool { return student.hasSlideOf(0) })
			t.Logf("a joiner has the shown slide %v after the first audio", c.GetTime()-start)
			firstFrame, firstPicture, start := len(student.played), len(student.shown), c.GetTime()
			c.waitUntil("the next slide is there", limits.pageDuration, func() bool { return prefetched[2] })
			t.Logf("the next slide takes %v", c.GetTime()-start)
			for page := uint16(1); page <= 4; page++ {
				student.failIf(student.hasSlideOf(page) ||
					!teacher.hasSlideOf(page), "only the teacher may have the key before the turn", page)
				if wait := teacher.turnPage(page, student, 0); wait != 0 {
					t.Errorf("page %d was shown %v before its slide", page, wait)
				}
				c.RunFor(limits.pageDuration)
			}
			t.Logf("%.1f of 25 pictures a second are shown meanwhile",
				float64(len(student.shown)-firstPicture)/(c.GetTime()-start).Seconds())
			t.Logf("a jump to a distant page waits %v", teacher.turnPage(25, student, limits.jumpTimeout))
			played := student.played[firstFrame:]
			if missedCount := countMissedFrames(played); int(missedCount) > len(played)/1000 || prefetched[16] {
				t.Errorf("%d of %d audio frames are missed, and a page far from any shown one has its slide=%t", missedCount, len(played),
					prefetched[16])
			}
		})
	}
}

func TestAudienceSpreadsThePrefetchAfterAPageTurn(t *testing.T) {
	const studentCount = 12
	c, teacher := startClass(t, clusterOptions{})
	c.uploadSlides(4)
	var arrivals []time.Duration
	var student *person
	for range studentCount {
		student = c.joinStudents(1, cleanLink)[0]
		student.ObserveEncryptedSlides(func(_ timeline.Instant, id class.SlideID, _ []byte) {
			if id == 4 {
				arrivals = append(arrivals, c.GetTime())
			}
		})
	}
	c.RunFor(30 * time.Second)
	teacher.turnPage(1, student, 0)
	c.waitUntil("everyone has the slide after the next", 25*time.Second, func() bool { return len(arrivals) == studentCount })
	if spread := arrivals[studentCount-1] - arrivals[0]; spread < 8*time.Second {
		t.Errorf("the slide reached all students within %v, expected at least 8s", spread)
	}
}

func TestFloorControlSendsASlideOncePerCoreWhateverTheAudience(t *testing.T) {
	t.Parallel()
	countReads := func(studentCount int) uint64 {
		c := startSerialCluster(t, clusterOptions{})
		c.uploadSlides(2)
		students, prefetchCount := make([]*person, studentCount), 0
		for index := range students {
			students[index] = c.join(link.RoleStudent, class.UserID(strconv.Itoa(index)), cleanLink)
			students[index].ObserveEncryptedSlides(func(timeline.Instant, class.SlideID, []byte) { prefetchCount++ })
		}
		c.waitUntil("everyone has both slides", 10*time.Second, func() bool {
			return prefetchCount == studentCount && !slices.ContainsFunc(students, func(p *person) bool { return len(p.slides) != 1 })
		})
		t.Logf("%d students: floor control served %d chunks", studentCount, c.floorNode.GetStats().SlideReads)
		return c.floorNode.GetStats().SlideReads
	}
	const maxReadCount = 2 * 2 * (slideSize/floor.ChunkSize + 1)
	if few, many := countReads(1), countReads(*slideViewerCount); few == 0 || few > maxReadCount || many != few {
		t.Errorf("%d chunks are read for 1 student and %d for %d, expected the same and at most %d", few, many, *slideViewerCount,
			maxReadCount)
	}
}

func TestSlidesArriveThroughFailures(t *testing.T) {
	for name, fail := range map[string]func(c *cluster){
		"relay dies":          func(c *cluster) { c.processes[firstRelay].Kill() },
		"both relays restart": func(c *cluster) { c.restartNodes(firstRelay, secondRelay) },
		"cores and relays restart": func(c *cluster) {
			c.restartNodes(firstCore, secondCore, firstRelay, secondRelay)
		},
		"floor control dies, then a core and the relays restart": func(c *cluster) {
			c.processes[floorNode].Kill()
			c.restartNodes(secondCore)
			c.RunFor(5 * time.Second)
			c.processes[firstCore].Kill()
			c.restartNodes(firstRelay, secondRelay)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := startClass(t, clusterOptions{})
			c.uploadSlides(3)
			student := c.joinStudents(1, cleanLink)[0]
			prefetched := student.observePrefetch()
			c.waitUntil("the first slide is there", 2*time.Second, func() bool { return student.hasSlideOf(0) })
			c.RunFor(time.Second)
			fail(c)
			joiner := c.join(link.RoleStudent, "joiner", cleanLink)
			joinerPrefetched := joiner.observePrefetch()
			c.waitUntil("both have the shown slide and the next two", 30*time.Second, func() bool {
				return joiner.hasSlideOf(0) && prefetched[2] && prefetched[3] && joinerPrefetched[2] && joinerPrefetched[3]
			})
			student.failIf(len(student.slides)+len(joiner.slides) != 2, "a slide that was never shown is decrypted", student.slides)
		})
	}
}

func TestOnlyShownSlidesAreDecrypted(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	c.uploadSlides(6)
	speaker, viewer := c.joinStudents(1, cleanLink)[0], c.joinStudents(1, badLink)[0]
	teacher.commitRequest(class.Request{Kind: class.RequestInvite, User: speaker.identity.User})
	moderator := c.join(link.RoleModerator, "moderator", cleanLink)
	c.RunFor(20 * time.Second)
	// The first turn is over before any audience has played it.
	teacher.commitRequest(makeShowPage(1))
	teacher.commitRequest(makeShowPage(4))
	c.processes[firstRelay].Kill()
	c.RunFor(20 * time.Second)
	for _, p := range []*person{speaker, viewer, moderator} {
		p.failIf(!p.hasSlideOf(0) || !p.hasSlideOf(1) || !p.hasSlideOf(4) || len(p.slides) != 3, "expected the slides 1, 2 and 5", p.slides)
	}
}

func TestBannedStudentGetsNoSlide(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	c.uploadSlides(1)
	teacher.commitRequest(class.Request{Kind: class.RequestBan, User: "banned"})
	admitted := c.joinStudents(1, cleanLink)[0]
	c.RunFor(3 * time.Second)
	banned := c.join(link.RoleStudent, "banned", cleanLink)
	c.RunFor(5 * time.Second)
	if len(admitted.slides) != 1 || len(banned.slides) != 0 {
		t.Errorf("an admitted student has %d slides and a banned one %d, expected 1 and 0", len(admitted.slides), len(banned.slides))
	}
}

func TestJoinerGetsTheLastOf1024Pages(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	for page := range uint16(class.MaxPageCount) {
		teacher.showPages(page)
	}
	for _, page := range []uint16{256, class.MaxPageCount - 1} {
		teacher.commitRequest(makeDraw(uint64(page), page, 3))
		teacher.commitRequest(makeShowPage(page))
	}
	teacher.commitRequest(class.Request{Kind: class.RequestBan, User: "banned"})
	c.RunFor(4 * time.Second)
	joiner := c.joinStudents(1, cleanLink)[0]
	c.waitUntil("the teacher is seen", time.Second, func() bool { return containsFrameOf(joiner.shown, true) })
	joiner.waitUntilBoardOf(teacher, 10*time.Second)
	joiner.failIf(!joiner.state.Exclusions["banned"].IsBan, "the ban is missing", joiner.state.Exclusions)
}

func TestJumpToADistantSlideDoesNotFreezeTheVideoOfNarrowLinks(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	teacher.videoSize, teacher.layerCount = 1000, wire.LayerCount
	c.uploadSlides(21)
	var students []*person
	for index := range 8 {
		params := narrowLink
		params.BitsPerSecond += int64(index+1) * 100_000
		students = append(students, c.joinStudents(1, params)...)
	}
	c.RunFor(30 * time.Second)
	start := teacher.commitRequest(makeShowPage(20)).Stamp
	c.RunFor(10 * time.Second)
	var frozenTime time.Duration
	for _, student := range students {
		student.failIf(!student.hasSlideOf(20), "the shown slide is missing", student.slides)
		for index, frame := range student.shown[1:] {
			if gap := frame.Capture.Sub(student.shown[index].Capture); frame.Capture > start && gap > 500*time.Millisecond {
				frozenTime += gap
			}
		}
	}
	if mean := frozenTime / time.Duration(len(students)); mean > 500*time.Millisecond {
		t.Errorf("the video is frozen for %v on average, expected at most 500 ms", mean)
	}
}
