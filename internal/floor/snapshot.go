package floor

import (
	"fmt"
	"maps"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

type shardSnapshot struct {
	Classes []classSnapshot `cbor:"1,keyasint,omitempty"`
}

type classSnapshot struct {
	ID    class.ID       `cbor:"1,keyasint"`
	Cores [2]link.NodeID `cbor:"2,keyasint"`
	// Final is an encoded class.State. Applying Unstamped to it gives the head state.
	Final     []byte           `cbor:"3,keyasint"`
	Recent    []Event          `cbor:"4,keyasint,omitempty"`
	Unstamped []unstampedEvent `cbor:"5,keyasint,omitempty"`
	// Members starts with the HandCount members whose hands are raised, in queue order.
	Members   []*member `cbor:"6,keyasint,omitempty"`
	HandCount int       `cbor:"7,keyasint,omitempty"`
}

// EncodeSnapshot implements StateMachine.
func (s *Shard) EncodeSnapshot() []byte {
	var snapshot shardSnapshot
	for _, id := range slices.Sorted(maps.Keys(s.classes)) {
		snapshot.Classes = append(snapshot.Classes, s.classes[id].takeSnapshot())
	}
	return encodeValue(&snapshot)
}

// RestoreSnapshot implements StateMachine.
func (s *Shard) RestoreSnapshot(data []byte) error {
	var snapshot shardSnapshot
	if err := DecodeBody(data, &snapshot); err != nil {
		return fmt.Errorf("decode shard snapshot: %w", err)
	}
	classes := make(map[class.ID]*classState, len(snapshot.Classes))
	for i := range snapshot.Classes {
		state, err := restoreClass(&snapshot.Classes[i])
		if err != nil {
			return fmt.Errorf("restore class %d: %w", snapshot.Classes[i].ID, err)
		}
		classes[state.id] = state
	}
	s.classes = classes
	return nil
}

func (c *classState) takeSnapshot() classSnapshot {
	snapshot := classSnapshot{
		ID: c.id, Cores: c.cores, Final: class.AppendState(nil, &c.final),
		Recent: c.recent, Unstamped: c.unstamped, HandCount: c.hands.Len(),
	}
	for element := c.hands.Front(); element != nil; element = element.Next() {
		snapshot.Members = append(snapshot.Members, getMember(element))
	}
	for _, user := range slices.Sorted(maps.Keys(c.members)) {
		if c.members[user].hand == nil {
			snapshot.Members = append(snapshot.Members, c.members[user])
		}
	}
	return snapshot
}

func restoreClass(snapshot *classSnapshot) (*classState, error) {
	state := newClassState(snapshot.ID, snapshot.Cores)
	state.recent, state.unstamped = snapshot.Recent, snapshot.Unstamped
	// Each state is decoded by itself, because the two must not share a board.
	for _, target := range []*class.State{&state.final, &state.head} {
		var err error
		if *target, err = class.DecodeState(snapshot.Final); err != nil {
			return nil, err
		}
	}
	for i := range state.unstamped {
		state.head.Apply(&state.unstamped[i].Event.Event)
	}
	for i, restored := range snapshot.Members {
		state.members[restored.User] = restored
		if i < snapshot.HandCount {
			restored.hand = state.hands.PushBack(restored)
		}
	}
	return state, nil
}
