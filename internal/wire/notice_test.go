package wire

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/link"
)

func decodeNoticeChunk(encoded []byte) (Notice, error) {
	var chunk Chunk
	reader := codec.NewReader(encoded)
	ReadChunk(&reader, &chunk)
	return DecodeNotice(chunk.Body)
}

func getLargestNotices() []Notice {
	const address = "[2001:db80:1111:2222:3333:4444:5555:6666]:65535"
	list := Notice{}
	for range MaxNoticeRelayCount {
		list.Relays = append(list.Relays, Endpoint{Node: 65535, Address: address, SecondAddress: address, Fingerprint: [32]byte{1, 31: 2}})
	}
	return []Notice{
		{Dismissal: DismissalBanned}, {Ticket: strings.Repeat("t", 255), Password: strings.Repeat("p", 24)}, list,
		{Generation: 1<<32 - 1, Cores: list.Relays[:3]},
		{
			Ticket: strings.Repeat("t", 255), Password: strings.Repeat("p", 24), Cores: list.Relays[:3],
			RevokedNodes: slices.Repeat([]link.NodeID{65535}, MaxRevokedNodeCount),
		},
	}
}

func TestLargestNoticesFitInAChunk(t *testing.T) {
	for _, notice := range getLargestNotices() {
		if decoded, err := decodeNoticeChunk(AppendNotice(nil, &notice)); err != nil || !reflect.DeepEqual(decoded, notice) {
			t.Errorf("decoded = %+v, error = %v, expected %+v", decoded, err, notice)
		}
	}
}

func FuzzDecodeNotice(f *testing.F) {
	for _, notice := range getLargestNotices() {
		f.Add(AppendNotice(nil, &notice))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if notice, err := decodeNoticeChunk(encoded); err == nil {
			if again, err := decodeNoticeChunk(AppendNotice(nil, &notice)); err != nil || !reflect.DeepEqual(again, notice) {
				t.Errorf("%+v does not survive a round trip: %v", notice, err)
			}
		}
	})
}
