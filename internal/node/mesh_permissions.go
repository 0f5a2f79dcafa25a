package node

import (
	"bytes"
	"slices"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/fanout/presence"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/gateway/quality"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/placement"
	"zuhra.academy/classroom/internal/placement/reroute"
	"zuhra.academy/classroom/internal/recorder"
	"zuhra.academy/classroom/internal/recording"
)

// meshMessage is a received message, without the proofs that preceded it.
type meshMessage struct {
	sender link.NodeID
	data   []byte
	proofs link.ProofReader
	// key is the receiver's, and may be nil.
	key *auth.ProofKey
}

// messageFilter returns the part of a message that its sender may send, or nil.
type messageFilter func(meshMessage) []byte

type meshRoute struct {
	sender, receiver config.Role
	port             uint8
}

// workerPort stands for every port below addressPort of a core, a relay or a floor node.
const workerPort = 0

// meshPermissions lists all that a node may send on the mesh. Any other message is dropped.
var meshPermissions = func() map[meshRoute]messageFilter {
	const gateway, floorNode, core, relayNode, recorderNode = config.RoleGateway, config.RoleFloor, config.RoleCore, config.RoleRelay,
		config.RoleRecorder
	type roles = []config.Role
	everyRole := roles{gateway, floorNode, core, relayNode, recorderNode}
	permitAll := func(message meshMessage) []byte { return message.data }
	permissions := map[meshRoute]messageFilter{}
	for _, row := range []struct {
		senders, receivers roles
		ports              []uint8
		filter             messageFilter
	}{
		{roles{gateway}, everyRole, []uint8{membershipPort, queryPort}, permitAll},
		{everyRole, roles{gateway}, []uint8{membershipPort, reportPort}, permitAll},
		{roles{gateway}, roles{gateway}, []uint8{loadReportPort, sessionClockPort, quality.MeshPort}, permitAll},
		{roles{gateway}, roles{floorNode}, []uint8{workerPort}, permitAll},
		{roles{gateway}, roles{core}, []uint8{workerPort},
			permitIf(isFloorMessage, reroute.IsChangeMessage, reroute.IsFirstCoresMessage, presence.IsMessage)},
		{roles{gateway}, roles{relayNode}, []uint8{workerPort}, permitIf(reroute.IsChangeMessage)},
		{roles{gateway}, roles{recorderNode}, []uint8{recording.QueryPort}, permitAll},

		{roles{floorNode}, roles{floorNode, core, relayNode}, []uint8{workerPort}, permitIf(isFloorMessage)},
		{roles{floorNode}, roles{gateway}, []uint8{directoryPort, visitPort}, permitIf(isFloorMessage)},
		{roles{floorNode}, roles{recorderNode}, []uint8{recorder.CapturePort, recorder.DirectoryPort}, permitIf(isFloorMessage)},

		{roles{core}, roles{floorNode}, []uint8{workerPort}, permitIf(isShardMessage)},
		{roles{core}, roles{gateway}, []uint8{directoryPort}, permitIf(isAliveMessage)},
		{roles{core}, roles{gateway}, []uint8{sessionClockPort}, permitAll},
		{roles{core}, roles{gateway}, []uint8{presencePort}, permitIf(presence.IsMessage)},
		{roles{core}, roles{relayNode}, []uint8{workerPort}, permitIf(presence.IsMessage)},
		{roles{core}, roles{core, relayNode, recorderNode}, []uint8{addressPort}, permitAll},
		{roles{core}, roles{recorderNode}, []uint8{recorder.CapturePort}, permitIf(isBacklogReply)},
		{roles{relayNode, recorderNode}, roles{core}, []uint8{addressPort}, permitIf(isAddressRequest)},

		{roles{relayNode}, roles{floorNode}, []uint8{workerPort}, filterRelayProposal},
		{roles{relayNode}, roles{gateway}, []uint8{loadReportPort}, filterLoadReport},
		{roles{relayNode}, roles{core}, []uint8{workerPort}, filterAnnouncement},

		{roles{recorderNode}, roles{floorNode}, []uint8{workerPort}, permitIf(floor.IsRecorderMessage)},
		{roles{recorderNode}, roles{core}, []uint8{workerPort}, permitIf(isBacklogRequest)},
		{roles{recorderNode}, roles{gateway}, []uint8{recording.QueryPort}, permitAll},
		{roles{recorderNode}, roles{recorderNode}, []uint8{recorder.ArchivePort}, permitAll},
	} {
		for _, sender := range row.senders {
			for _, receiver := range row.receivers {
				for _, port := range row.ports {
					permissions[meshRoute{sender, receiver, port}] = row.filter
				}
			}
		}
	}
	return permissions
}()

// filterMessage implements mesh.Config.FilterMessage with meshPermissions.
func (p *process) filterMessage(from link.NodeID, port uint8, data []byte) []byte {
	sender, receiver := p.settings.Load().nodes[from], p.self.Role
	if sender == nil {
		return nil
	}
	message := meshMessage{sender: from, data: data, key: p.proofKey.Load()}
	if port < addressPort && receiver != config.RoleGateway && receiver != config.RoleRecorder {
		port = workerPort
		message.data, message.proofs = link.DetachProofs(data)
	}
	if filter := meshPermissions[meshRoute{sender.Role, receiver, port}]; filter != nil {
		return filter(message)
	}
	return nil
}

// permitIf returns a filter that passes the messages for which any of conditions is true.
func permitIf(conditions ...func(data []byte) bool) messageFilter {
	return func(message meshMessage) []byte {
		if slices.ContainsFunc(conditions, func(isPermitted func([]byte) bool) bool { return isPermitted(message.data) }) {
			return message.data
		}
		return nil
	}
}

func isFloorMessage(data []byte) bool {
	_, err := floor.ParseMessage(data)
	return err == nil
}

// isShardMessage relies on a replica, which passes a forwarded message to the group of its envelope.
func isShardMessage(data []byte) bool {
	message, err := floor.ParseMessage(data)
	return err == nil && message.Group != floor.DirectoryGroup
}

func isAliveMessage(data []byte) bool { return bytes.Equal(data, reroute.NewAliveMessage()) }

func isAddressRequest(data []byte) bool { return string(data) == addressRequest }

func isBacklogRequest(data []byte) bool {
	_, isRequest := recording.DecodeBacklogRequest(data)
	return isRequest
}

func isBacklogReply(data []byte) bool {
	_, isReply := recording.DecodeBacklogReply(data)
	return isReply
}

func filterRelayProposal(message meshMessage) []byte {
	key := message.key
	return floor.RelayFilter{
		Proofs: message.proofs, VerifySession: key.VerifySession, VerifyRequest: key.VerifyRequest, VerifyRoute: key.VerifyRoute,
	}.FilterMessage(message.data)
}

// filterAnnouncement keeps a relay from naming a person whose ticket it has not opened.
func filterAnnouncement(message meshMessage) []byte {
	return presence.FilterAnnouncement(message.data, func(claim link.SessionClaim) bool {
		return message.key.VerifySession(claim, message.proofs.ReadProof())
	})
}

func filterLoadReport(message meshMessage) []byte {
	if reports, err := placement.DecodeReports(message.data); err != nil || len(reports) != 1 || reports[0].Relay != message.sender {
		return nil
	}
	return message.data
}
