package node

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/fanout/presence"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/placement"
	"zuhra.academy/classroom/internal/placement/reroute"
	"zuhra.academy/classroom/internal/recording"
)

const permissionSenderID = 1

// encodeSampleMessages returns one message of each kind by its name. The names of floor control's start with "floor.".
func encodeSampleMessages() map[string][]byte {
	encodeOperation := func(command directory.Command) []byte {
		return floor.EncodeMessage(floor.MessageProposal, floor.DirectoryGroup, &command)
	}
	forwardMessage := func(message []byte) []byte {
		return floor.EncodeMessage(floor.MessageForwarded, floor.DirectoryGroup, &floor.ForwardedMessage{Message: message})
	}
	encodeRequest := func(role link.Role, kind class.RequestKind) []byte {
		command := floor.NewCommand(&link.Identity{Role: role}, &class.Request{Kind: kind})
		return floor.EncodeMessage(floor.MessageProposal, 0, &floor.Batch{Commands: []floor.Command{command}})
	}
	list := encodeOperation(directory.Command{Operation: directory.OperationList})
	enrolment := encodeOperation(directory.Command{Operation: directory.OperationMembership})
	return map[string][]byte{
		"floor.shard.probe":  floor.EncodeMessage(floor.MessageProbe, 0, &floor.Probe{}),
		"floor.shard.watch":  floor.EncodeMessage(floor.MessageProbe, 0, &floor.Probe{Watches: []floor.Watch{{Class: 1}}}),
		"floor.shard.holder": floor.EncodeMessage(floor.MessageProbe, 0, &floor.Probe{Watches: []floor.Watch{{HolderTime: 1}}}),
		"floor.shard.slide":  floor.EncodeMessage(floor.MessageSlideRead, 0, &floor.SlideRead{}),
		"floor.shard.hand":   encodeRequest(link.RoleStudent, class.RequestRaiseHand),
		"floor.shard.end":    encodeRequest(link.RoleNode, class.RequestEnd),
		"floor.shard.events": floor.EncodeMessage(floor.MessageProposal, 0,
			&floor.Batch{Read: &floor.FileRead{File: floor.FirstEventFile}}),
		"floor.shard.attendance": floor.EncodeMessage(floor.MessageProposal, 0,
			&floor.Batch{Read: &floor.FileRead{File: floor.FirstAttendanceFile}}),
		"floor.shard.archival": floor.EncodeMessage(floor.MessageProposal, 0,
			&floor.Batch{Read: &floor.FileRead{File: floor.FirstEventFile}, Archivals: []class.ID{1}}),
		"backlogRequest":      recording.EncodeBacklogRequest(recording.BacklogPosition{}),
		"backlogReply":        recording.EncodeBacklogReply(recording.BacklogReply{}),
		"floor.list":          list,
		"floor.listEnded":     encodeOperation(directory.Command{Operation: directory.OperationListEnded}),
		"floor.listForwarded": forwardMessage(list),
		"floor.sessionTime":   encodeOperation(directory.Command{Operation: directory.OperationList, SessionTime: 1}),
		"floor.sessionClock":  encodeOperation(directory.Command{Operation: directory.OperationList, SessionClock: 1}),
		"floor.enrolment":     enrolment,
		"floor.forwarded":     forwardMessage(enrolment),
		"sessions":            presence.AppendSession(nil, presence.Person{Role: link.RoleStudent}, 0),
		"alive":               reroute.NewAliveMessage(),
		"changes":             {0xA2},
		"addressRequest":      []byte(addressRequest),
		"ownLoad":             placement.AppendReports(nil, placement.Report{Relay: permissionSenderID}),
		"otherLoad":           placement.AppendReports(nil, placement.Report{Relay: permissionSenderID + 1}),
	}
}

func TestEachRoleSendsOnlyItsOwnMessagesOnTheMesh(t *testing.T) {
	// The values are prefixes of the messages' names, or "*" for all. Port 0 of a core, relay or floor node stands for 0 to 250.
	expectedPrefixes := map[string]string{
		"gateway>gateway:1": "*", "gateway>gateway:3": "*", "gateway>gateway:7": "*", "gateway>floor:0": "*", "gateway>recorder:230": "*",
		"gateway>core:0": "floor. changes sessions", "gateway>relay:0": "changes",

		"floor>floor:0": "floor.", "floor>core:0": "floor.", "floor>relay:0": "floor.", "floor>gateway:0": "floor.",
		"floor>gateway:2": "floor.", "floor>recorder:1": "floor.", "floor>recorder:2": "floor.",

		"core>floor:0": "floor.shard.", "core>gateway:0": "alive", "core>gateway:4": "sessions", "core>relay:0": "sessions",
		"core>gateway:3": "*", "core>core:251": "*", "core>relay:251": "*", "core>recorder:251": "*",

		"relay>floor:0": "floor.shard.probe floor.shard.hand", "relay>gateway:1": "ownLoad", "relay>core:0": "sessions",
		"relay>core:251": "addressRequest",

		"recorder>floor:0": "floor.shard.probe floor.shard.watch floor.shard.slide floor.shard.events floor.list",
		"recorder>core:0":  "backlogRequest", "core>recorder:1": "backlogReply",
		"recorder>gateway:230": "*", "recorder>recorder:3": "*", "recorder>core:251": "addressRequest",
	}
	roles := []config.Role{config.RoleGateway, config.RoleFloor, config.RoleCore, config.RoleRelay, config.RoleRecorder}
	for _, role := range roles {
		for _, format := range []string{"gateway>%s:252", "gateway>%s:254", "%s>gateway:252", "%s>gateway:253"} {
			expectedPrefixes[fmt.Sprintf(format, role)] = "*"
		}
	}
	messages := encodeSampleMessages()
	proofs := map[config.Role][]link.Proof{
		config.RoleFloor: {signRequest(&link.Identity{Role: link.RoleStudent}, class.Request{Kind: class.RequestRaiseHand})},
		config.RoleCore:  {wholeKeys.GetProofKey().ProveSession(link.SessionClaim{Role: link.RoleStudent})},
		config.RoleRelay: {1},
	}
	for _, sender := range roles {
		for _, receiver := range roles {
			p := newTestProcess(receiver, newTestRoster(newTestNode(permissionSenderID, sender, 1)))
			p.proofKey.Store(wholeKeys.GetProofKey())
			for port := range math.MaxUint8 + 1 {
				route := fmt.Sprintf("%s>%s:%d", sender, receiver, port)
				isWorkerPort := receiver != config.RoleGateway && receiver != config.RoleRecorder && port <= 250
				if isWorkerPort {
					route = fmt.Sprintf("%s>%s:0", sender, receiver)
				}
				for name, message := range messages {
					if isWorkerPort {
						message = link.AttachProofs(message, proofs[receiver])
					}
					isExpected := slices.ContainsFunc(strings.Fields(expectedPrefixes[route]),
						func(prefix string) bool { return prefix == "*" || strings.HasPrefix(name, prefix) })
					if isPermitted := p.filterMessage(permissionSenderID, uint8(port), message) != nil; isPermitted != isExpected {
						t.Fatalf("%s, port %d: the permission of %s is %t, expected %t", route, port, name, isPermitted, isExpected)
					}
					if p.filterMessage(permissionSenderID+1, uint8(port), message) != nil {
						t.Fatalf("port %d of a %s takes %s from a node that is no member", port, receiver, name)
					}
				}
			}
		}
	}
}

func FuzzMeshPermissions(f *testing.F) {
	for message := range maps.Values(encodeSampleMessages()) {
		f.Add(message)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		message := meshMessage{sender: permissionSenderID, data: data, key: wholeKeys.GetProofKey()}
		for route, filter := range meshPermissions {
			parsed, err := floor.ParseMessage(filter(message))
			isMediaNode := route.sender == config.RoleCore || route.sender == config.RoleRelay
			if err == nil && isMediaNode && route.receiver == config.RoleFloor && parsed.Group == floor.DirectoryGroup {
				t.Errorf("a %s reaches the directory with %x", route.sender, data)
			}
		}
	})
}
