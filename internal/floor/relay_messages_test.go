package floor

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/link"
)

var testProofKey, _ = auth.NewProofKey(make([]byte, auth.ProofKeySize))

func newProvenHands(count int) (batch Batch, proofs []link.Proof) {
	for index := range count {
		user := fmt.Sprintf("student-%07d", index)
		student := link.Identity{
			Class: link.ClassRoute{ID: 7, Cores: link.Cores{4, 5}}, Role: link.RoleStudent,
			User: class.UserID(user), Name: "Name of " + user, Session: 1 << 60,
		}
		batch.Commands = append(batch.Commands, NewCommand(&student, &class.Request{Kind: class.RequestRaiseHand, Sequence: 1}))
		signature := link.SignRequest(testProofKey.DeriveRequestKey(&student), batch.Commands[index].Request.Request)
		proofs = append(proofs, link.Proof(signature))
	}
	return batch, proofs
}

func filterRelayMessage(data []byte) []byte {
	message, proofs := link.DetachProofs(data)
	key := testProofKey
	filter := RelayFilter{Proofs: proofs, VerifySession: key.VerifySession, VerifyRequest: key.VerifyRequest, VerifyRoute: key.VerifyRoute}
	return filter.FilterMessage(message)
}

func TestRelayFilterKeepsExactlyTheProvenRequests(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		batch, proofs := newProvenHands(1 + random.IntN(8))
		var expected Batch
		for index := range batch.Commands {
			switch command := &batch.Commands[index]; random.IntN(10) {
			case 0:
				command.Class++
			case 1:
				command.User += "x"
			case 2:
				command.Session++
			case 3:
				proofs[index] = 0
			default:
				expected.Commands = append(expected.Commands, *command)
			}
		}
		encodeBatch := func(batch *Batch, isPacked bool) []byte {
			if len(batch.Commands) == 0 {
				return nil
			}
			if isPacked {
				batch = packCommands(batch.Commands)
			}
			message := EncodeMessage(MessageProposal, 0, batch)
			if seed%2 == 0 {
				return EncodeMessage(MessageForwarded, 0, &ForwardedMessage{Message: message})
			}
			return message
		}
		for _, isPacked := range []bool{false, true} {
			// The filter packs a batch that it changes.
			expectedMessage := encodeBatch(&expected, isPacked || len(expected.Commands) < len(batch.Commands))
			filtered := filterRelayMessage(link.AttachProofs(encodeBatch(&batch, isPacked), proofs))
			if !bytes.Equal(filtered, expectedMessage) {
				t.Fatalf("seed %d: filtered message = %x, expected %x", seed, filtered, expectedMessage)
			}
		}
	}
}

func TestRelayFilterKeepsTheLabelOfABatchWithoutProvenRequests(t *testing.T) {
	hands, _ := newProvenHands(2)
	batch := packCommands(hands.Commands)
	batch.Label = BatchLabel{Class: 7, Number: 3}
	filtered := filterRelayMessage(EncodeMessage(MessageProposal, 0, batch))
	if expected := EncodeMessage(MessageProposal, 0, &Batch{Label: batch.Label}); !bytes.Equal(filtered, expected) {
		t.Errorf("filtered message = %x, expected %x", filtered, expected)
	}
}

func TestRelayFilterReplacesAnUnprovenVisitByAGap(t *testing.T) {
	hands, _ := newProvenHands(1)
	proven := attendance.VisitChange{Visit: 2, User: hands.Commands[0].User, Session: hands.Commands[0].Session, Time: 30}
	forged, end := attendance.VisitChange{Visit: 3, User: "absent", Time: 20}, attendance.VisitChange{Visit: 1, Time: 10, IsEnd: true}
	encodeReport := func(gap attendance.Gap, changes ...attendance.VisitChange) []byte {
		command := NewCommand(&link.Identity{Class: link.ClassRoute{ID: 7}, Role: link.RoleNode},
			&class.Request{Kind: class.RequestRecordAttendance})
		command.Visits = &attendance.VisitReport{Changes: changes, Through: 40, IsRelay: true, Gap: gap}
		return EncodeMessage(MessageDeferredProposal, 0, &Batch{Commands: []Command{command}})
	}
	route := link.ClassRoute{ID: 7}
	route.Proof = testProofKey.RouteKey.ProveRoute(route)
	proof := testProofKey.ProveSession(link.SessionClaim{Class: 7, Role: link.RoleStudent, User: proven.User, Session: proven.Session})
	proofs := append(link.AppendRouteProof(nil, route), proof, proof)
	filtered := filterRelayMessage(link.AttachProofs(encodeReport(attendance.Gap{}, end, forged, proven), proofs))
	if expected := encodeReport(attendance.Gap{Start: 20, End: 40}, end, proven); !bytes.Equal(filtered, expected) {
		t.Errorf("filtered message = %x, expected %x", filtered, expected)
	}
}

// FuzzRelayFilter requires that a replica decodes no other student from a filtered message than the one whose proof the relay has.
func FuzzRelayFilter(f *testing.F) {
	proven, proofs := newProvenHands(1)
	f.Add(link.AttachProofs(EncodeMessage(MessageProposal, 0, &proven), proofs))
	f.Add(link.AttachProofs(EncodeMessage(MessageProposal, 0, packCommands(proven.Commands)), proofs))
	f.Add(link.AttachProofs(nil, proofs)[:7])
	f.Fuzz(func(t *testing.T, data []byte) {
		var batch Batch
		message, err := ParseMessage(filterRelayMessage(data))
		if err != nil || !message.Kind.IsProposal() || DecodeBody(message.Body, &batch) != nil {
			return
		}
		for command := range batch.ListCommands(new(Command)) {
			isRefused := command.Check() != 0 && command.Visits == nil
			if !isRefused && exceedsRelayAuthority(*command) ||
				command.Role == link.RoleStudent && command.User != proven.Commands[0].User {
				t.Errorf("the filter passed %+v", command)
			}
		}
	})
}

// BenchmarkRelayFilter filters a batch of 64 hands.
func BenchmarkRelayFilter(b *testing.B) {
	batch, proofs := newProvenHands(64)
	data := link.AttachProofs(EncodeMessage(MessageProposal, 0, packCommands(batch.Commands)), proofs)
	b.ReportAllocs()
	for b.Loop() {
		if filterRelayMessage(data) == nil {
			b.Fatal("the filter dropped the batch")
		}
	}
}
