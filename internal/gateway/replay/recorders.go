package replay

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
)

const (
	// resendInterval repeats a query that a reconnection has lost.
	resendInterval = time.Second
	// After the first reply, the other recorders have this long for objects, and for a query that can read a whole recording.
	objectsGracePeriod, classGracePeriod = 400 * time.Millisecond, 2 * time.Second
	// maxReplyElementCount exceeds the strokes of a class and the views of a recording.
	maxReplyElementCount = 1 << 22
)

// ErrUnavailable reports that no recorder has answered, or that the answer depends on one that has not.
var ErrUnavailable = errors.New("a recorder cannot be read")

// The options are valid.
var replyDecoder, _ = cbor.DecOptions{
	MaxArrayElements: maxReplyElementCount, MaxMapPairs: maxReplyElementCount, UTF8: cbor.UTF8DecodeInvalid,
}.DecMode()

type receivedReply struct {
	recording.Reply
	node link.NodeID
}

// Recorders reads the union of the recorders' copies, so that one with an old, empty or damaged disk hides nothing. It is safe for
// concurrent use.
type Recorders struct {
	mesh link.Mesh
	// listNodes returns the recorders, nearest first.
	listNodes func() []link.NodeID
	// waiters maps a query's ID to the chan receivedReply of its caller.
	waiters sync.Map
	// silentNodes has a key for each recorder that has missed a grace period and sent nothing since. Nobody waits for those.
	silentNodes sync.Map
}

// NewRecorders returns a client that sends from recording.QueryPort. listNodes returns the recorders, nearest first.
func NewRecorders(mesh link.Mesh, listNodes func() []link.NodeID) *Recorders {
	return &Recorders{mesh: mesh, listNodes: listNodes}
}

// HandleReply takes a message for recording.QueryPort, and reports whether it was valid.
func (r *Recorders) HandleReply(from link.NodeID, data []byte) bool {
	received := receivedReply{node: from}
	if !slices.Contains(r.listNodes(), from) || replyDecoder.Unmarshal(data, &received.Reply) != nil {
		return false
	}
	r.silentNodes.Delete(from)
	if waiter, isWaiting := r.waiters.Load(received.ID); isWaiting {
		select {
		case waiter.(chan receivedReply) <- received:
		default:
		}
	}
	return true
}

func (r *Recorders) isResponsive(node link.NodeID) bool {
	_, isSilent := r.silentNodes.Load(node)
	return !isSilent
}

// queryNodes sends each of nodes its query, and returns at least one successful reply. isComplete says that every node has sent a
// whole one.
func (r *Recorders) queryNodes(
	ctx context.Context, nodes []link.NodeID, gracePeriod time.Duration, getQuery func(link.NodeID) recording.Query,
) (replies []receivedReply, isComplete bool, err error) {
	id, received, pending := rand.Uint64(), make(chan receivedReply, len(nodes)), slices.Clone(nodes)
	r.waiters.Store(id, received)
	defer r.waiters.Delete(id)
	var graceEnd <-chan time.Time
	for resend := time.After(0); len(pending) > 0 && (len(replies) == 0 || slices.ContainsFunc(pending, r.isResponsive)); {
		select {
		case <-resend:
			resend = time.After(resendInterval)
			for _, node := range pending {
				r.sendQuery(node, id, getQuery(node))
			}
		case reply := <-received:
			index := slices.Index(pending, reply.node)
			if index < 0 {
				continue
			}
			if pending = slices.Delete(pending, index, index+1); reply.Error != "" {
				err = fmt.Errorf("recorder %d: %s", reply.node, reply.Error)
			} else {
				replies, graceEnd = append(replies, reply), time.After(gracePeriod)
			}
		case <-graceEnd:
			for _, node := range pending {
				r.silentNodes.Store(node, true)
			}
			pending = nil
		case <-ctx.Done():
			err, pending = ctx.Err(), nil
		}
	}
	if len(replies) == 0 {
		return nil, false, errors.Join(ErrUnavailable, err)
	}
	hasDamage := slices.ContainsFunc(replies, func(reply receivedReply) bool { return len(reply.DamagedPaths) > 0 })
	return replies, len(replies) == len(nodes) && !hasDamage, nil
}

func (r *Recorders) sendQuery(node link.NodeID, id uint64, query recording.Query) {
	query.ID = id
	// Every query can be encoded.
	data, _ := cbor.Marshal(&query)
	r.mesh.Send(link.Address{Node: node, Port: recording.QueryPort}, data)
}

func (r *Recorders) queryAll(ctx context.Context, query recording.Query) (replies []receivedReply, isComplete bool, err error) {
	return r.queryNodes(ctx, r.listNodes(), classGracePeriod, func(link.NodeID) recording.Query { return query })
}

// mergedSummaries is the union of the recorders' summaries of a class.
type mergedSummaries struct {
	summaries recording.Summaries
	// isComplete says that summaries include those of every recorder.
	isComplete bool
	// isCapturing says that a recorder's reply lacks recording.Reply.IsCaptureFinished.
	isCapturing bool
	// hasUnstoredObjects says that a recorder's reply has recording.Reply.HasUnstoredObjects.
	hasUnstoredObjects bool
}

// readSummaries takes recording.QuerySummaries or recording.QueryStrokes.
func (r *Recorders) readSummaries(ctx context.Context, id class.ID, kind recording.QueryKind) (mergedSummaries, error) {
	replies, _, err := r.queryAll(ctx, recording.Query{Kind: kind, Class: id})
	var sources []recording.Summaries
	var damagedPaths []string
	for _, reply := range replies {
		sources, damagedPaths = append(sources, reply.Summaries), append(damagedPaths, reply.DamagedPaths...)
	}
	// An object that is damaged in every copy leaves a gap, for which no wait helps.
	merged, isComplete := recording.MergeSummaries(sources, true), err == nil && len(replies) >= len(r.listNodes())
	merged.RestoreCoverage(damagedPaths)
	if err == nil && !isComplete && len(merged) == 0 {
		// The silent recorder may have the only copy.
		err = ErrUnavailable
	}
	isCapturing := slices.ContainsFunc(replies, func(reply receivedReply) bool { return !reply.IsCaptureFinished })
	hasUnstoredObjects := slices.ContainsFunc(replies, func(reply receivedReply) bool { return reply.HasUnstoredObjects })
	return mergedSummaries{merged, isComplete, isCapturing, hasUnstoredObjects}, err
}

// readObjects takes the data from the nearest responsive recorder. The others send their paths, and then only what that one lacks.
// isComplete says that every recorder has sent all that it was asked for.
func (r *Recorders) readObjects(
	ctx context.Context, id class.ID, selection recording.Selection,
) (objects []recording.Object, isComplete bool, err error) {
	nodes, isComplete := r.listNodes(), true
	sourceIndex := max(slices.IndexFunc(nodes, r.isResponsive), 0)
	for isFirstRound := true; isFirstRound || len(nodes) > 0; isFirstRound = false {
		replies, isRoundComplete, err := r.queryNodes(ctx, nodes, objectsGracePeriod, func(node link.NodeID) recording.Query {
			if isFirstRound && node != nodes[sourceIndex] {
				return recording.Query{Kind: recording.QueryPaths, Class: id, Selection: selection}
			}
			return recording.Query{Kind: recording.QueryObjects, Class: id, Selection: selection}
		})
		if err != nil {
			return nil, false, err
		}
		isComplete = isComplete && isRoundComplete
		for _, reply := range replies {
			for _, object := range reply.Objects {
				if object.Data != nil {
					objects, selection.KnownPaths = append(objects, object), append(selection.KnownPaths, object.Path)
				}
			}
		}
		nodes = nil
		for _, reply := range replies {
			if slices.ContainsFunc(reply.Objects, func(object recording.Object) bool { return selection.MatchesPath(object.Path) }) {
				nodes = append(nodes, reply.node)
			}
		}
	}
	return objects, isComplete, nil
}

// WriteObject returns nil once object is durable at a recorder, from which the others copy it.
func (r *Recorders) WriteObject(ctx context.Context, object recording.Object) error {
	_, _, err := r.queryAll(ctx, recording.Query{Kind: recording.QueryWrite, Object: object})
	return err
}
