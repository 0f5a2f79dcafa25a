package participant

import (
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/stamping"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/wire"
)

// muteStore is a stamping.Store that appends merger's mutes to the state, and gives it those of the previous session.
// Without a quorum, no other disk has them.
type muteStore struct {
	store    stamping.Store
	merger   *stream.Merger
	isLoaded bool
}

func (s *muteStore) Load() []byte {
	state := s.store.Load()
	for reader := codec.NewReader(state); !s.isLoaded && reader.Len() > 0 && reader.Err() == nil; {
		var chunk wire.Chunk
		wire.ReadChunk(&reader, &chunk)
		if signed, err := wire.DecodeMutes(chunk.Body); err == nil && chunk.Kind == wire.ChunkMutes {
			s.merger.AddMutes(&signed.Mutes)
		}
		// The remainder of a longer state can follow.
		s.isLoaded = chunk.Kind != wire.ChunkStamping
	}
	return state
}

func (s *muteStore) Save(state []byte) {
	if !s.isLoaded {
		s.Load()
	}
	mutes, _ := s.merger.GetMutes()
	s.store.Save(wire.AppendMutes(state, &wire.SignedMutes{Mutes: *mutes}))
}
