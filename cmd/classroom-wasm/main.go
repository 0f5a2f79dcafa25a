//go:build wasip1

// Command classroom-wasm is participant.Participant as a WebAssembly reactor module, which the
// browser client runs in a worker. web/src/worker/participant.ts is the other side of its interface.
//
// Times are microseconds of the host's monotonic clock, as float64 so that the host needs no BigInt.
// The host writes string and byte arguments into the buffer that reserveInput returns. Build it with
//
//	GOOS=wasip1 GOARCH=wasm go build -buildmode=c-shared
package main

import (
	"slices"
	"strings"
	"time"
	"unsafe"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/view"
)

// outputDelay is the measured cost of the Opus codec and the AudioWorklet's queue (journal/decisions/browser-playout.md).
const outputDelay = 50 * time.Millisecond

// An instance of the module runs one participant.
var (
	config  participant.Config
	machine *participant.Participant
	sink    = output{model: view.Model{Emit: emitEvent}}
	// input holds the arguments of the current call.
	input []byte
	// boardOperation is the argument of the next submit.
	boardOperation class.BoardOperation
)

// The unused linter does not treat go:wasmexport as a use.
var _ = []any{
	reserveInput, setClass, setRole, setPerson, setRequestKey, addRelay, start, advance, handleOpen, handleDatagram, handleClose,
	setBoardOperation, addPoint, submit, accept, setMuted, resumeMute, publishAudio, publishVideo, setVideoPreference, emitStatus,
	closeParticipant, handleTicketStatus, handleRelayNotice, browsePage, emitUndoHistory, getVideoBitrate,
}

// main is not called in a reactor module.
func main() {}

// reserveInput returns a buffer of size bytes, which is valid until the next call of it.
//
//go:wasmexport reserveInput
func reserveInput(size uint32) *byte {
	input = slices.Grow(input[:0], int(size))
	return unsafe.SliceData(input)
}

// setClass sets the class's route, before start.
//
//go:wasmexport setClass
func setClass(id, shard, primaryCore, secondaryCore, spareCore, startUnixSeconds uint32, isScheduled bool) {
	config.IsScheduled = isScheduled
	config.Identity.Class = link.ClassRoute{
		ID:               class.ID(id),
		Shard:            uint8(shard),
		Cores:            link.Cores{link.NodeID(primaryCore), link.NodeID(secondaryCore), link.NodeID(spareCore)},
		StartUnixSeconds: startUnixSeconds,
	}
}

// setRole sets the identity's role, before start.
//
//go:wasmexport setRole
func setRole(role string) { config.Identity.Role = view.FindValue[link.Role](view.RoleNames, role) }

// setPerson sets the rest of the identity, before start.
//
//go:wasmexport setPerson
func setPerson(session uint64, user, name string) {
	identity := &config.Identity
	identity.Session, identity.User, identity.Name = session, class.UserID(strings.Clone(user)), strings.Clone(name)
}

// setRequestKey sets participant.Config.RequestKey, before start.
//
//go:wasmexport setRequestKey
func setRequestKey(key string) { config.RequestKey = strings.Clone(key) }

// addRelay appends to the list of relays, before start.
//
//go:wasmexport addRelay
func addRelay(node, domain uint32) {
	if config.RelayDomains == nil {
		config.RelayDomains = map[link.NodeID]link.Domain{}
	}
	config.Relays = append(config.Relays, link.NodeID(node))
	config.RelayDomains[link.NodeID(node)] = link.Domain(domain)
}

// start creates the participant, which dials in its first advance.
//
//go:wasmexport start
func start(layerCount, maxLayerCount int32, students bool) {
	config.MaxLayerCount = int(maxLayerCount)
	config.Video = participant.VideoPreference{LayerCount: int(layerCount), Students: students}
	config.HandleRenewal, config.OutputDelay = emitRenewal, outputDelay
	config.HandleSlide = func(_ timeline.Instant, id class.SlideID, image []byte) {
		emitFrameEvent(view.EncodeSlideEvent(id), image)
	}
	config.CheckTicket = func() { emitEvent(beginEvent("checkTicket").EndEvent()) }
	machine = participant.New(config, &network{}, &sink)
}

//go:wasmexport advance
func advance(now float64) float64 {
	deadline := machine.Advance(timeline.Instant(now))
	if deadline == timeline.Never {
		if status := machine.GetStatus(timeline.Instant(now)); status.Phase == participant.PhaseEnded {
			emitEnd(status.Dismissal)
		}
	}
	return float64(deadline)
}

//go:wasmexport handleOpen
func handleOpen(now float64, conn uint32) {
	machine.HandleOpen(timeline.Instant(now), link.ConnID(conn), nil)
}

//go:wasmexport handleDatagram
func handleDatagram(now float64, conn, size uint32) {
	if response := link.AnswerChallenge(input[:size]); response != nil {
		send(conn, unsafe.SliceData(response), uint32(len(response)))
		return
	}
	machine.HandleDatagram(timeline.Instant(now), link.ConnID(conn), input[:size])
}

//go:wasmexport handleClose
func handleClose(now float64, conn uint32) {
	machine.HandleClose(timeline.Instant(now), link.ConnID(conn))
}

// handleTicketStatus reads the revoked nodes from the first size bytes of the input, as little-endian 16-bit integers.
//
//go:wasmexport handleTicketStatus
func handleTicketStatus(now float64, isAccepted, hasNewAddress bool, size uint32) {
	var revokedNodes []link.NodeID
	for encoded := input[:size]; len(encoded) >= 2; encoded = encoded[2:] {
		revokedNodes = append(revokedNodes, link.NodeID(encoded[0])|link.NodeID(encoded[1])<<8)
	}
	machine.HandleTicketStatus(timeline.Instant(now), isAccepted, revokedNodes)
	if hasNewAddress {
		machine.RestartUnansweredDials(timeline.Instant(now))
	}
}

// handleRelayNotice reads the notice from the first size bytes of the input.
//
//go:wasmexport handleRelayNotice
func handleRelayNotice(now float64, size uint32) {
	machine.HandleRelayNotice(timeline.Instant(now), input[:size])
}

// setBoardOperation begins the board operation of the next submit. afterPage is negative unless it is an insertion.
//
//go:wasmexport setBoardOperation
func setBoardOperation(page uint32, afterPage int32, strokeID uint64, color, width uint32, extendsSweep, isHighlight bool, kind string) {
	boardOperation = class.BoardOperation{
		Kind:         view.FindValue[class.BoardOperationKind](view.BoardOperationNames, kind),
		Page:         uint16(page),
		StrokeID:     strokeID,
		Color:        color,
		Width:        uint8(width),
		ExtendsSweep: extendsSweep,
		IsHighlight:  isHighlight,
		IsInsertion:  afterPage >= 0,
		AfterPage:    uint16(max(afterPage, 0)),
	}
}

// addPoint appends a point to the board operation.
//
//go:wasmexport addPoint
func addPoint(x, y, pressure uint32) {
	boardOperation.Points = append(boardOperation.Points, class.Point{X: uint16(x), Y: uint16(y), Pressure: uint8(pressure)})
}

// submit queues a request and returns its sequence number, or calls setError and returns 0. startPage is -1 if there is none.
//
//go:wasmexport submit
func submit(
	now float64, offset, afterHand, seenIndex uint32, startPage int32, session uint64, lowersWhenAbsent bool, kind, user string,
) uint32 {
	request := promptFields
	promptFields = class.Request{}
	request.Kind = view.FindValue[class.RequestKind](view.RequestNames, kind)
	request.User, request.Offset = class.UserID(strings.Clone(user)), offset
	request.Hands.After, request.LowersWhenAbsent, request.Session = afterHand, lowersWhenAbsent, session
	request.SeenIndex, request.HasPage, request.Board.Page = class.EventIndex(seenIndex), startPage >= 0, uint16(max(startPage, 0))
	if request.Kind == class.RequestBoard {
		request.Board = boardOperation
	}
	sequence, err := machine.Submit(timeline.Instant(now), request)
	if err != nil {
		setError(err.Error())
		return 0
	}
	sink.model.SetFirstPage(machine.GetFirstPage())
	return sequence
}

//go:wasmexport accept
func accept(now float64) { machine.Accept(timeline.Instant(now)) }

//go:wasmexport browsePage
func browsePage(page uint32) {
	machine.BrowsePage(uint16(page))
	sink.model.SetFirstPage(machine.GetFirstPage())
}

//go:wasmexport emitUndoHistory
func emitUndoHistory(page uint32) { sink.model.EmitUndoHistory(uint16(page)) }

// setMuted mutes or unmutes a speaker, or calls setError and returns false.
//
//go:wasmexport setMuted
func setMuted(now float64, isMuted bool, user string) bool {
	err := machine.SetMuted(timeline.Instant(now), class.UserID(strings.Clone(user)), isMuted)
	if err != nil {
		setError(err.Error())
	}
	return err == nil
}

//go:wasmexport resumeMute
func resumeMute(slot, invitation uint32, version, teacherStamp, joinedAt float64, isMuted bool) {
	mute := class.Mute{Invitation: class.EventIndex(invitation), Version: timeline.ClassTime(version), IsMuted: isMuted}
	mute.TeacherStamp, mute.JoinedAt = timeline.ClassTime(teacherStamp), timeline.ClassTime(joinedAt)
	machine.ResumeMute(class.Slot(slot), mute)
}

// publishAudio publishes the first size bytes of the input, with the next lowSize as the low layer, and reports whether they were sent.
//
//go:wasmexport publishAudio
func publishAudio(now, capture float64, silent bool, size, lowSize uint32) bool {
	_, _, sent := machine.PublishAudio(timeline.Instant(now), participant.AudioInput{
		Capture: timeline.Instant(capture), Silent: silent, Payload: input[:size], LowPayload: input[size : size+lowSize],
	})
	return sent
}

// publishVideo publishes the first size bytes of the input, and reports whether they were sent.
//
//go:wasmexport publishVideo
func publishVideo(now, capture float64, layer int32, keyframe, discardable, isScreen bool, size uint32) bool {
	publish := machine.PublishVideo
	if isScreen {
		publish = machine.PublishScreen
	}
	_, _, sent := publish(timeline.Instant(now), participant.VideoInput{
		Capture: timeline.Instant(capture), Layer: int(layer), Keyframe: keyframe, Discardable: discardable, Payload: input[:size],
	})
	return sent
}

// getVideoBitrate returns the bitrate at which to encode layer now, given the nominal bitrates of all layers.
//
//go:wasmexport getVideoBitrate
func getVideoBitrate(now float64, layer, lowest, middle, highest int32) int32 {
	nominal := participant.VideoBitrates{int(lowest), int(middle), int(highest)}
	return int32(machine.GetVideoBitrates(timeline.Instant(now), nominal)[layer])
}

//go:wasmexport setVideoPreference
func setVideoPreference(now float64, layerCount int32, students bool) {
	machine.SetVideoPreference(timeline.Instant(now), participant.VideoPreference{LayerCount: int(layerCount), Students: students})
}

// emitStatus emits a "status" event, after "lifecycle" and "microphones" if they have changed.
//
//go:wasmexport emitStatus
func emitStatus(now float64) {
	sink.emitStatus(timeline.Instant(now), machine.GetStatus(timeline.Instant(now)))
}

//go:wasmexport close
func closeParticipant(now float64) { machine.Close(timeline.Instant(now)) }
