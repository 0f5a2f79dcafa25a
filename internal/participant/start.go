package participant

import (
	"math"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// This file holds the start of a scheduled class. Until then, page turns stay on the device, and the start names the page that the
// class sees first. So no order in which floor control gets the requests of different devices can reveal another page.

// browsing is what a device does with the board before the start.
type browsing struct {
	page class.FirstPage
	// unansweredSequences holds the turns that have stayed on the device, and whose answers the application has yet to get.
	unansweredSequences []uint32
}

// isStartUncommitted does not wait for class.EventSchedule, because the teacher's audio would not either.
func (p *Participant) isStartUncommitted() bool {
	return (p.config.IsScheduled || p.evidence.lifecycle.NeedsStart) && !p.evidence.lifecycle.HasStarted
}

func (p *Participant) needsStart() bool {
	return p.isStartUncommitted() && !p.upstream.Attestations.GetStart().HasStarted
}

func (p *Participant) isBrowsing() bool { return p.needsStart() && !p.evidence.hasRequestedStart }

// BrowsePage selects the page that this device shows before the start. Unlike a request to show the page, it has no effect afterwards.
func (p *Participant) BrowsePage(pageIndex uint16) {
	if p.isBrowsing() {
		p.browsing.page = class.FirstPage{IsNamed: true, Index: pageIndex}
	}
}

// GetFirstPage returns Lifecycle.FirstPage.
func (p *Participant) GetFirstPage() class.FirstPage {
	// An attestation that follows the committed start names no page.
	if start := p.upstream.Attestations.GetStart(); start.HasStarted && (start.Page.IsNamed || !p.evidence.lifecycle.HasStarted) {
		return start.Page
	}
	return p.browsing.page
}

// keepTurnsLocal takes the page turns out of the outbox if they precede the start. Without the class's events, a turn waits there,
// because the class may be running.
func (p *Participant) keepTurnsLocal(isStarting bool) {
	if !p.isBrowsing() || !isStarting && p.upstream.Merger.GetNextEvent() == 0 {
		return
	}
	for _, turn := range p.outbox.TakeUnsentTurns() {
		p.BrowsePage(turn.Board.Page)
		p.browsing.unansweredSequences = append(p.browsing.unansweredSequences, turn.Sequence)
	}
}

func (p *Participant) answerLocalTurns(now timeline.Instant) {
	sequences := p.browsing.unansweredSequences
	p.browsing.unansweredSequences = nil
	for _, sequence := range sequences {
		p.output.HandleAnswer(now, &class.Answer{Sequence: sequence, Outcome: class.OutcomeAccepted, HandCount: p.handCount})
	}
}

// nameFirstPage makes a class.RequestStart that names no page name the browsed one.
func (p *Participant) nameFirstPage(request *class.Request) {
	if p.keepTurnsLocal(true); !request.HasPage {
		class.SetFirstPage(request, p.browsing.page)
	}
}

// recordSubmission follows each request that the outbox has taken.
func (p *Participant) recordSubmission(request *class.Request) {
	p.keepTurnsLocal(false)
	switch {
	case request.Kind == class.RequestStart && !p.evidence.hasRequestedStart:
		p.evidence.hasRequestedStart, p.browsing.page = true, class.GetFirstPage(request)
	case request.Kind == class.RequestBoard && request.Board.Kind == class.BoardShowPage && request.Board.IsInsertion:
		// The index can turn out to be that of another device's slide. Once the insertion commits, its page is the blank one.
		p.BrowsePage(class.NoPage)
	}
}

// holdBoardRequests keeps page turns until the log has the start. Draws wait only for a start that a core has yet to commit,
// because floor control refuses earlier ones.
func (p *Participant) holdBoardRequests() {
	p.outbox.HoldsTurns = p.isStartUncommitted()
	p.outbox.HoldsDraws = !p.evidence.lifecycle.HasStarted && p.upstream.Attestations.GetStart().HasStarted
}

// attestStart lets the teacher's next session be heard even if no running node has the class's events. Without those or a
// quorum, the teacher's own request stands for the event, because audio never waits for floor control.
func (p *Participant) attestStart(now timeline.Instant) {
	if !p.config.IsScheduled {
		return
	}
	e, own, start := &p.evidence, p.config.Identity.Session, p.upstream.Attestations.GetStart()
	if epoch := p.stamper.Output.Stamps.Epoch; p.stamper.GetTeacher() == own && epoch > start.Epoch {
		// This session takes over a start that preceded its epoch.
		start.Epoch, start.Session = epoch, own
	}
	lacksQuorum := p.upstream.Merger.GetNextEvent() == 0 || isRecent(now, e.heartbeatAt) && !isRecent(now, e.quorumAt)
	if e.lifecycle.HasStarted || e.hasRequestedStart && lacksQuorum && own >= start.Session {
		if !start.HasStarted {
			start.Index = max(e.answeredIndex+1, p.upstream.Merger.GetNextEvent()) - 1
		}
		if !start.HasStarted && !e.lifecycle.HasStarted {
			start.Page = p.browsing.page
		}
		start.HasStarted, start.Session = true, own
	}
	if start.HasStarted {
		p.upstream.AddAttestation(wire.NewStartAttestation(start))
	}
}

// getRevealIndex returns Lifecycle.RevealIndex. A start is known on arrival, whereas the events before it wait for their playout.
func (p *Participant) getRevealIndex() class.EventIndex {
	switch start := p.upstream.Attestations.GetStart(); {
	case p.isTeacher() || !p.config.IsScheduled && !start.HasStarted:
		return 0
	case start.HasStarted:
		return start.Index
	default:
		return math.MaxUint32
	}
}
