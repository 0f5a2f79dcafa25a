package replica

import (
	"maps"
	"slices"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// A part grows with its class, beyond the size of a message on the mesh. So a larger response than maxFragmentSize is requested in
// fragments, and a lost message or connection costs only one of them.
const (
	maxFragmentSize = 8 << 20
	// responseRetention frees a response whose requester has stopped.
	responseRetention = 2 * maxPartTimeout
)

type fragmentPosition struct {
	// ResponseID is random, because two responses to one request can differ.
	ResponseID uint64 `cbor:"1,keyasint"`
	Index      uint32 `cbor:"2,keyasint"`
}

// responseFragment is a range of an encoded partResponse.
type responseFragment struct {
	Position fragmentPosition `cbor:"1,keyasint"`
	Data     []byte           `cbor:"2,keyasint"`
	IsLast   bool             `cbor:"3,keyasint,omitempty"`
}

// partResponses holds, for each peer, the response that is being sent in fragments.
type partResponses struct {
	group  *group
	byPeer map[link.NodeID]*retainedResponse
}

type retainedResponse struct {
	request   partRequest
	id        uint64
	fragments [][]byte
	expiry    timeline.Instant
}

// sendResponse sends message, which is the MessageParts for request, or its first fragment.
func (r *partResponses) sendResponse(now timeline.Instant, peer link.NodeID, request *partRequest, message []byte) {
	parsed, _ := floor.ParseMessage(message)
	if len(parsed.Body) <= maxFragmentSize {
		r.group.node.sendBulk(link.Address{Node: peer}, message)
		return
	}
	fragments := slices.Collect(slices.Chunk(parsed.Body, maxFragmentSize))
	r.byPeer[peer] = &retainedResponse{request: *request, id: r.group.node.random.Uint64(), fragments: fragments}
	r.sendFragment(now, peer, r.byPeer[peer], 0)
}

// repeatResponse reports whether request needs no new response. Another request shows that peer no longer needs the retained one.
func (r *partResponses) repeatResponse(now timeline.Instant, peer link.NodeID, request *partRequest) bool {
	response := r.byPeer[peer]
	if response == nil || !response.request.hasSameRange(*request) {
		delete(r.byPeer, peer)
		return false
	}
	next := request.NextFragment
	if next.ResponseID != response.id {
		next.Index = 0
	}
	if int(next.Index) < len(response.fragments) {
		r.sendFragment(now, peer, response, next.Index)
	}
	return true
}

func (r *partResponses) sendFragment(now timeline.Instant, peer link.NodeID, response *retainedResponse, index uint32) {
	g := r.group
	response.expiry = now.Add(responseRetention)
	reply := partResponse{Request: response.request, Fragment: &responseFragment{
		Position: fragmentPosition{response.id, index}, Data: response.fragments[index], IsLast: int(index) == len(response.fragments)-1,
	}}
	var message []byte
	g.jobs.addJob(job{
		work:   func() { message = floor.EncodeMessage(floor.MessageParts, g.id, &reply) },
		finish: func(timeline.Instant) { g.node.sendBulk(link.Address{Node: peer}, message) },
	})
}

func (r *partResponses) deleteExpired(now timeline.Instant) {
	maps.DeleteFunc(r.byPeer, func(_ link.NodeID, response *retainedResponse) bool { return now >= response.expiry })
}

// handleFragment starts again at the first fragment of another response, because the sender has then lost the earlier one.
func (t *transfer) handleFragment(now timeline.Instant, fragment *responseFragment) {
	next := &t.request.NextFragment
	if fragment.Position.Index == 0 && fragment.Position.ResponseID != next.ResponseID {
		*next, t.fragments = fragment.Position, nil
	}
	if fragment.Position != *next {
		return
	}
	next.Index++
	t.fragments = append(t.fragments, fragment.Data)
	t.nextRequest, t.timeout = now, max(t.timeout/2, partTimeout)
	if fragment.IsLast {
		t.queueResponse(t.fragments...)
		// If the response is not accepted, the next request gets it from the start.
		*next, t.fragments, t.nextRequest = fragmentPosition{}, nil, now.Add(maxPartTimeout)
	}
}
