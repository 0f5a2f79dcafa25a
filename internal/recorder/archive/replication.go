package archive

import (
	"context"
	"errors"
	"path"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
)

// One round compares at most maxComparedClassCount classes, and maxOfferedGroupCount groups of each. It transfers about
// maxTransferSize bytes of a class. The order of maps is random, so every difference gets its turn.
const maxComparedClassCount, maxOfferedGroupCount, maxTransferSize = 16, 8, 2 << 20

// message is one step of the exchange by which a recorder gets the objects that only its peer has. Each step answers the one before,
// and neither side remembers it, so the next round repairs any loss.
type message struct {
	// ClassDigests starts a round with what the sender has.
	ClassDigests map[class.ID]uint64 `cbor:"1,keyasint,omitempty"`
	// Class and GroupDigests describe the receiver's copy of a class that differs.
	Class        class.ID          `cbor:"2,keyasint,omitempty"`
	GroupDigests map[string]uint64 `cbor:"3,keyasint,omitempty"`
	// OfferedPaths lists the sender's objects in groups that differ, and MissingPaths those of them that the receiver lacks.
	OfferedPaths []string          `cbor:"4,keyasint,omitempty"`
	MissingPaths []string          `cbor:"5,keyasint,omitempty"`
	Object       *recording.Object `cbor:"6,keyasint,omitempty"`
}

type receivedMessage struct {
	from    link.Address
	message message
}

// HandleMessage queues a peer's message, and reports whether it was valid and had room.
func (a *Archive) HandleMessage(from link.Address, data []byte) bool {
	received := receivedMessage{from: from}
	if a.config.IsShared || !slices.Contains(a.config.GetPeers(), from) || cbor.Unmarshal(data, &received.message) != nil {
		return false
	}
	select {
	case a.messages <- received:
		return true
	default:
		a.runLocked(func() { a.status.DroppedMessages++ })
		return false
	}
}

func (a *Archive) sendMessage(to link.Address, sent any) {
	// Every message and every recording.Reply can be encoded.
	data, _ := cbor.Marshal(sent)
	a.config.Mesh.Send(to, data)
}

func (a *Archive) sendDigests() {
	if len(a.index) == 0 {
		return
	}
	digests := map[class.ID]uint64{}
	for id, groups := range a.index {
		if len(groups) > 0 {
			digests[id] = groups.getDigest()
		}
	}
	for _, peer := range a.config.GetPeers() {
		a.sendMessage(peer, &message{ClassDigests: digests})
	}
}

func (a *Archive) answerMessage(ctx context.Context, from link.Address, received *message) error {
	switch {
	case received.Object != nil:
		key, err := received.Object.VerifyContent()
		if err == nil {
			a.runLocked(func() { a.status.CopiedObjects++ })
			// The peer offers the object again if the queue has no room.
			_, _ = a.queueObject(key.Class, *received.Object, false)
		}
		return err
	case received.MissingPaths != nil:
		return a.sendObjects(ctx, from, received.MissingPaths)
	case len(received.OfferedPaths) > 0:
		return a.requestObjects(ctx, from, received.OfferedPaths)
	case received.Class != 0:
		return a.offerObjects(ctx, from, received.Class, received.GroupDigests)
	default:
		return a.compareClasses(ctx, from, received.ClassDigests)
	}
}

// setConfirmation notes whether peer has the same objects in g.
func (g *group) setConfirmation(peer link.Address, isEqual bool) {
	g.confirmedBy = slices.DeleteFunc(g.confirmedBy, func(other link.Address) bool { return other == peer })
	if isEqual {
		g.confirmedBy = append(g.confirmedBy, peer)
	}
}

func (a *Archive) compareClasses(ctx context.Context, peer link.Address, digests map[class.ID]uint64) (err error) {
	comparedCount := 0
	for id, digest := range digests {
		if a.index[id].getDigest() == digest {
			for _, g := range a.index[id] {
				g.setConfirmation(peer, true)
			}
			continue
		}
		// A peer that was down may offer a deleted class, so only the directory's word starts a copy.
		if isDeleted, isKnown := a.getClassState(id); isKnown && !isDeleted && comparedCount < maxComparedClassCount {
			comparedCount++
			err = errors.Join(err, a.indexClass(ctx, id))
			reply := &message{Class: id, GroupDigests: map[string]uint64{}}
			for directory, g := range a.index[id] {
				reply.GroupDigests[directory] = g.digest
			}
			a.sendMessage(peer, reply)
		}
	}
	return err
}

func (a *Archive) offerObjects(ctx context.Context, peer link.Address, id class.ID, digests map[string]uint64) (err error) {
	var differing, offered []string
	for directory, g := range a.index[id] {
		if g.setConfirmation(peer, g.digest == digests[directory]); g.digest != digests[directory] {
			differing = append(differing, directory)
		}
	}
	for _, directory := range differing[:min(len(differing), maxOfferedGroupCount)] {
		paths, groupErr := a.indexGroup(ctx, groupID{id, directory})
		offered, err = append(offered, paths...), errors.Join(err, groupErr)
	}
	if len(offered) > 0 {
		a.sendMessage(peer, &message{OfferedPaths: offered})
	}
	return err
}

func getGroupID(objectPath string) (groupID, error) {
	key, err := recording.ParsePath(objectPath)
	return groupID{key.Class, path.Dir(objectPath)}, err
}

func (a *Archive) hasRoomForCopies() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.status.QueuedBytes <= maxQueueSize/reserveDivisor && len(a.queued) <= maxQueueLength/reserveDivisor
}

func (a *Archive) requestObjects(ctx context.Context, peer link.Address, offered []string) error {
	// The peer keeps its objects, so they leave the queue to those of running classes.
	if !a.hasRoomForCopies() {
		return nil
	}
	var missing []string
	stored := map[groupID][]string{}
	// An offer is about one class.
	first, err := getGroupID(offered[0])
	if err != nil {
		return err
	}
	isErased, err := a.newErasureFilter(ctx, first.classID)
	_, isEventDamaged := errors.AsType[*damageError](err)
	if err != nil && !isEventDamaged {
		return err
	}
	isRequested := func(key recording.Key) bool {
		// Until a damaged event is restored, any voice may be an erased one.
		_, isVoice := key.Track.GetGrant()
		return !isVoice || !isEventDamaged
	}
	for _, objectPath := range slices.DeleteFunc(selectPaths(offered, isRequested), isErased) {
		id, err := getGroupID(objectPath)
		if _, isListed := stored[id]; err == nil && !isListed {
			stored[id], err = a.indexGroup(ctx, id)
		}
		if err != nil {
			return err
		}
		if !slices.Contains(stored[id], objectPath) && !a.isQueued(objectPath) {
			missing = append(missing, objectPath)
		}
	}
	for id, paths := range stored {
		isUnoffered := func(objectPath string) bool { return !slices.Contains(offered, objectPath) }
		if g := a.index[id.classID][id.directory]; g != nil && !slices.ContainsFunc(paths, isUnoffered) {
			g.includedAt[peer] = time.Now()
		}
	}
	if len(missing) > 0 {
		slices.SortFunc(missing, recording.CompareCopyOrder)
		a.sendMessage(peer, &message{MissingPaths: missing})
	}
	return nil
}

func (a *Archive) sendObjects(ctx context.Context, peer link.Address, paths []string) (err error) {
	for sentSize := 0; len(paths) > 0 && sentSize < maxTransferSize; paths = paths[1:] {
		object, readErr := a.readVerifiedObject(ctx, paths[0])
		if err = errors.Join(err, readErr); readErr == nil {
			a.sendMessage(peer, &message{Object: &object})
			sentSize += len(object.Data)
		}
	}
	return err
}
