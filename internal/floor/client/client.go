// Package client is the side of floor control that runs in relays, cores and gateways. It finds
// each group's leader, batches and retries requests, answers repetitions from a cache, limits each
// person's rate, and follows classes for cores. It does no I/O of its own.
package client

import (
	"cmp"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// answerLifetime is how long an answer serves repetitions of its request.
	answerLifetime = 30 * time.Second
	// maxAnswerCount bounds the answer cache, and maxCallCount the unanswered requests of one shard.
	maxAnswerCount = 1 << 16
	maxCallCount   = 1 << 16
)

// Config lists the replicas of each group.
type Config struct {
	// HasNoAudience, if set, names the nodes that serve no student. No attendance report waits for theirs.
	HasNoAudience func(link.NodeID) bool
	// Shards is indexed by link.ClassRoute.Shard.
	Shards [][]link.NodeID
	// Directory is needed only by NewDirectory.
	Directory []link.NodeID
	// Sign returns a signature of message under each key that the cluster accepts, the newest first. New needs it.
	Sign func(message []byte) []uint64
	// RefusedVisits must be the same for all workers of a relay. It is optional for any other node.
	RefusedVisits *RefusedVisits
	// IsWHEP and IsRelay set the same fields of attendance.VisitReport.
	IsWHEP, IsRelay bool
	// SaveProcessRecord, if set, replaces what a core's next process gets as PreviousProcess before it returns. PreviousProcess must be
	// zero unless it is certainly the last record of the immediate predecessor.
	SaveProcessRecord func(ProcessRecord)
	PreviousProcess   ProcessRecord
}

// Sink receives a Client's output. Its methods may call the Client, except for Advance and
// HandleMessage. Pointer arguments are valid only during the call.
type Sink interface {
	// HandleAnswer delivers an answer for the connection that last submitted the request.
	HandleAnswer(now timeline.Instant, origin link.ConnID, answer *class.Answer)
	// HandleEvent delivers a watched class's next event. Its Stamp is 0 unless it is already final.
	HandleEvent(now timeline.Instant, id class.ID, event *class.Event)
	// HandleSnapshot delivers, and transfers ownership of, an encoded class.State of finally stamped
	// events. The next event follows it.
	HandleSnapshot(now timeline.Instant, id class.ID, state []byte)
	// HandleProgress follows the snapshot and the events of each update of a watched class.
	HandleProgress(now timeline.Instant, update *floor.Update)
	// HandleHandCount reports a change of a watched class's hand count, at most every probeInterval.
	HandleHandCount(now timeline.Instant, id class.ID, count uint32)
}

// Stats counts a Client's work since its creation.
type Stats struct {
	SentBatches, SentCommands, CachedAnswers uint64
	// RateLimitedRequests were refused or dropped by a person's limit, OverflowRequests dropped
	// at maxCallCount, and ExpiredRequests abandoned because their authors stopped repeating them.
	RateLimitedRequests, OverflowRequests, ExpiredRequests uint64
	MalformedMessages                                      uint64
	AnswerDelays                                           AnswerDelays
}

// Client is the connection of one relay worker or core to all shards.
type Client struct {
	// hasNoAudience is Config.HasNoAudience.
	hasNoAudience func(link.NodeID) bool

	sink    Sink
	sign    func(message []byte) []uint64
	shards  []*shardClient
	watches map[class.ID]*watch
	limits  connectionLimits
	visits  visitRecorders
	stats   Stats

	wallTime wallTimeReading
	// saveRecord is Config.SaveProcessRecord.
	saveRecord      func(ProcessRecord)
	previousProcess ProcessRecord

	answers map[floor.Key]*cachedAnswer
	// answerQueue holds the values of answers, and replaced ones, in order of expiry.
	answerQueue []*cachedAnswer
}

type cachedAnswer struct {
	key    floor.Key
	answer class.Answer
	expiry timeline.Instant
}

// New returns a Client that sends on mesh.
func New(config Config, mesh link.Mesh, sink Sink) *Client {
	client := &Client{sink: sink, sign: config.Sign, watches: make(map[class.ID]*watch), answers: make(map[floor.Key]*cachedAnswer)}
	client.visits.isWHEP, client.visits.isRelay, client.hasNoAudience = config.IsWHEP, config.IsRelay, config.HasNoAudience
	client.saveRecord, client.previousProcess = config.SaveProcessRecord, config.PreviousProcess
	client.visits.handleChange = client.saveProcessRecord
	client.visits.refused = cmp.Or(config.RefusedVisits, &RefusedVisits{})
	for index, replicas := range config.Shards {
		client.shards = append(client.shards, &shardClient{
			client:  client,
			tracker: leaderTracker{group: floor.Group(index), replicas: replicas, mesh: mesh},
			calls:   make(map[floor.Key]*call),
		})
	}
	return client
}

// GetStats returns the counters.
func (c *Client) GetStats() Stats { return c.stats }

// HasLostQuorum reports whether the shard of a watched class has had no quorum for longer than an election takes.
func (c *Client) HasLostQuorum(now timeline.Instant, route link.ClassRoute) bool {
	return int(route.Shard) < len(c.shards) && c.shards[route.Shard].tracker.hasLostQuorum(now)
}

// MeasureQuorumLoss returns the time since the shard of a watched class last had a quorum.
func (c *Client) MeasureQuorumLoss(now timeline.Instant, route link.ClassRoute) time.Duration {
	if int(route.Shard) >= len(c.shards) {
		return 0
	}
	return c.shards[route.Shard].tracker.measureQuorumLoss(now)
}

// Submit forwards a request that arrived on the connection origin, and takes ownership of its points.
// It retries until floor control answers, or until the author stops repeating the request. A node's
// own requests have RoleNode and origin 0. A refusal or a cached answer reaches the Sink at once.
func (c *Client) Submit(now timeline.Instant, origin link.ConnID, author *link.Identity, request class.Request) {
	command := floor.NewCommand(author, &request)
	key := command.GetKey()
	isCopy := c.answers[key] != nil || int(author.Class.Shard) < len(c.shards) && c.shards[author.Class.Shard].calls[key] != nil
	limit := c.limits.admitRequest(now, origin, author, isCopy)
	if limit != limitPassed {
		c.stats.RateLimitedRequests++
	}
	if limit == limitDrop || c.answerFromCache(now, origin, key, request.Attempt) {
		return
	}
	refusal := command.Check()
	if refusal == 0 && int(author.Class.Shard) >= len(c.shards) {
		refusal = class.RefusalInvalid
	}
	if refusal != 0 {
		// The cache keeps the copies of this request from using up the rate of later ones.
		c.deliverAnswer(now, origin, key, class.Answer{Outcome: class.OutcomeRefused, Refusal: refusal})
		return
	}
	c.recordArrival(&command, author.Class)
	shard := c.shards[author.Class.Shard]
	if existing := shard.calls[key]; existing != nil && !existing.isValidInEpoch(author.Class.LogEpoch) {
		// A node uses its keys again in each epoch.
		shard.finishCall(existing)
	}
	switch existing := shard.calls[key]; {
	case existing != nil:
		shard.repeatCall(now, existing, origin, &command.Request.Request)
	case request.IsDuplicate:
		// This node may have refused the original, and the cache may have forgotten that.
	case limit == limitRefuse:
		// Another node may have forwarded an earlier attempt, so only a first attempt is refused.
		if request.Attempt == 0 {
			c.deliverAnswer(now, origin, key, class.Answer{Outcome: class.OutcomeRefused, Refusal: class.RefusalRateLimited})
		}
	case len(shard.calls) >= maxCallCount:
		c.stats.OverflowRequests++
	default:
		started := shard.startCall(now, origin, command)
		started.logEpoch = author.Class.LogEpoch
		if author.Role == link.RoleNode {
			started.visitProofs = link.AppendRouteProof(nil, author.Class)
		}
	}
}

// answerFromCache reports whether the cache settles this attempt of a request.
func (c *Client) answerFromCache(now timeline.Instant, origin link.ConnID, key floor.Key, attempt uint32) bool {
	cached := c.answers[key]
	if cached == nil {
		return false
	}
	if cached.answer.Refusal.IsLocal() {
		if attempt > cached.answer.Attempt+1 {
			// An attempt went to another node, which may have forwarded it. Only the log can decide.
			delete(c.answers, key)
			return false
		}
		cached.answer.Attempt = max(cached.answer.Attempt, attempt)
	}
	c.stats.CachedAnswers++
	answer := cached.answer
	c.sink.HandleAnswer(now, origin, &answer)
	return true
}

// deliverAnswer caches a final answer and passes it to the Sink.
func (c *Client) deliverAnswer(now timeline.Instant, origin link.ConnID, key floor.Key, answer class.Answer) {
	answer.Sequence = key.Sequence
	// A node has no user, and its keys are not unique.
	if key.User != "" {
		cached := &cachedAnswer{key: key, answer: answer, expiry: now.Add(answerLifetime)}
		c.answers[key] = cached
		c.answerQueue = append(c.answerQueue, cached)
	}
	c.sink.HandleAnswer(now, origin, &answer)
}

// HandleMessage implements link.MessageHandler.
func (c *Client) HandleMessage(now timeline.Instant, from link.Address, message []byte) {
	if c.answerCoreQuery(now, from, message) {
		return
	}
	group, reply, isValid := decodeReply(message)
	if !isValid || int(group) >= len(c.shards) || !c.shards[group].tracker.isReplica(from.Node) {
		c.stats.MalformedMessages++
		return
	}
	if reply.UnixSeconds != 0 {
		c.wallTime = wallTimeReading{unixSeconds: reply.UnixSeconds, receivedAt: now}
	}
	c.shards[group].handleReply(now, from.Node, reply)
}

// Advance implements link.Timer. It sends what the calls since the last Advance have queued.
func (c *Client) Advance(now timeline.Instant) timeline.Instant {
	for len(c.answerQueue) > maxAnswerCount || (len(c.answerQueue) > 0 && c.answerQueue[0].expiry <= now) {
		if oldest := c.answerQueue[0]; c.answers[oldest.key] == oldest {
			delete(c.answers, oldest.key)
		}
		c.answerQueue[0] = nil
		c.answerQueue = c.answerQueue[1:]
	}
	// Timers run first for every shard, because the Sink can submit to any of them.
	for _, shard := range c.shards {
		shard.runTimers(now)
	}
	deadline := c.reportVisits(now)
	for _, shard := range c.shards {
		deadline = min(deadline, shard.sendDue(now))
	}
	return deadline
}
