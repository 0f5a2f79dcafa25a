package bridge

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api/status"
)

const (
	// A track has a problem after outageTimeout without a published frame, and for defectLifetime after a frame that cannot play.
	outageTimeout, defectLifetime = 4 * time.Second, 12 * time.Second
	healthInterval                = time.Second
)

// trackHealth knows why a publisher's track does not play. It is safe for concurrent use.
type trackHealth struct {
	kind string
	// mayPause is set for an upper layer, which an encoder pauses on a narrow uplink. Its viewers then get a lower one.
	mayPause bool

	mutex                             sync.Mutex
	receivedAt, publishedAt, defectAt client.Instant
	defect                            string
}

// newVideoHealth returns an element for each of rids, which are those of the layers, lowest first.
func newVideoHealth(now client.Instant, rids []string) (layers []*trackHealth) {
	for layer, rid := range rids {
		health := &trackHealth{kind: "video", mayPause: layer > 0, publishedAt: now}
		if len(rids) > 1 {
			health.kind = fmt.Sprintf("video (layer %d, RID %.16q)", layer, rid)
		}
		layers = append(layers, health)
	}
	return layers
}

func (h *trackHealth) isPaused(now client.Instant) bool {
	return h.mayPause && now.Sub(h.receivedAt) > keyframeInterval
}

func (h *trackHealth) recordPacket(now client.Instant) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isPaused(now) {
		h.publishedAt = now
	}
	h.receivedAt = now
}

func (h *trackHealth) recordFrame(now client.Instant) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.publishedAt = now
}

func (h *trackHealth) recordDefect(now client.Instant, format string, arguments ...any) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.defect, h.defectAt = fmt.Sprintf(format, arguments...), now
}

// getProblem returns "" for a track that plays.
func (h *trackHealth) getProblem(now client.Instant) string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch {
	case h.defect != "" && now.Sub(h.defectAt) < defectLifetime:
		return h.defect
	case now.Sub(h.publishedAt) > outageTimeout && !h.isPaused(now):
		return fmt.Sprintf("no playable %s frame has arrived for %v", h.kind, outageTimeout)
	default:
		return ""
	}
}

func (p *publisher) describeEncoder(now client.Instant) status.Encoder {
	encoder := status.Encoder{Class: p.classID, HasVideo: p.video != nil, Problems: []string{}}
	for _, track := range append([]*trackHealth{p.audio}, p.video...) {
		if track == nil {
			continue
		}
		if problem := track.getProblem(now); problem != "" && !slices.Contains(encoder.Problems, problem) {
			encoder.Problems = append(encoder.Problems, problem)
		}
	}
	encoder.IsCutOff = p.isCutOff.Load()
	if encoder.IsCutOff {
		encoder.Problems = append(encoder.Problems, fmt.Sprintf("the encoder's gateway has reached no core for %v", outageTimeout))
	}
	return encoder
}

// restartOutageTimeouts keeps the encoder from being blamed for playable frames that a client refuses before its first core answers.
func (p *publisher) restartOutageTimeouts(now client.Instant) {
	for _, track := range append([]*trackHealth{p.audio}, p.video...) {
		if track != nil {
			track.recordFrame(now)
		}
	}
}

// monitorCores maintains isCutOff until the teacher's client closes. That client accepts frames whether or not a core gets them.
func (p *publisher) monitorCores() {
	for reachedAt, ticks := client.ReadClock(), time.Tick(healthInterval); ; {
		select {
		case <-ticks:
		case <-p.ctx.Done():
			return
		}
		if current, err := p.teacher.GetStatus(); err == nil && current.Lifecycle.State != client.ClassConnecting &&
			current.Lifecycle.State != client.ClassUnreachable {
			reachedAt = client.ReadClock()
		} else {
			p.restartOutageTimeouts(client.ReadClock())
		}
		p.isCutOff.Store(client.ReadClock().Sub(reachedAt) > outageTimeout)
	}
}

// logProblems logs each change of the encoder's problems, until the session ends.
func (p *publisher) logProblems() {
	logger, logged := p.server.config.Logger.With("class", p.owner.className, "user", p.owner.user), "[]"
	for ticks := time.Tick(healthInterval); ; {
		select {
		case <-ticks:
		case <-p.ctx.Done():
			return
		}
		switch problems := fmt.Sprintf("%q", p.describeEncoder(client.ReadClock()).Problems); problems {
		case logged:
		case "[]":
			logged = problems
			logger.Info("the WHIP encoder's stream plays again")
		default:
			logged = problems
			logger.Warn("the WHIP encoder's stream does not play", "problems", problems)
		}
	}
}

// FillReport adds the server's encoders and load to report.
func (s *Server) FillReport(report *status.Report) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, listed := range s.sessions {
		// A session that has not connected yet does not hide its owner's running one.
		running := s.byOwner[owner{className: listed.owner.className, user: listed.owner.user, isPublisher: true}]
		if listed.publisher != nil && (running == nil || running == listed) {
			report.Encoders = append(report.Encoders, listed.publisher.describeEncoder(client.ReadClock()))
		}
	}
	report.WHEPProblems = s.listCodecProblems()
	if count := s.countViewers(); count > 0 {
		if err := s.load.admitViewer(count); err != nil {
			report.WHEPRefusal = err.Error()
		}
	}
}
