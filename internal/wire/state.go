package wire

import (
	"bytes"
	"math"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
)

// maxViewerCount keeps sums of counts far from overflow.
const maxViewerCount = 1 << 24

// Audience counts the students at and below a child. A core sends the teacher the whole class's.
type Audience struct {
	// Version counts the reports of one connection and direction from 1.
	Version uint32
	// OnTimeCount is the number of viewers who hear the teacher without loss.
	ViewerCount, OnTimeCount uint32
}

// AppendAudience appends a ChunkAudience.
func AppendAudience(dst []byte, audience Audience) []byte {
	dst = codec.AppendUint(append(dst, byte(ChunkAudience)), audience.Version)
	dst = codec.AppendUint(dst, min(audience.ViewerCount, maxViewerCount))
	return codec.AppendUint(dst, min(audience.OnTimeCount, maxViewerCount))
}

func readAudience(r *codec.Reader) Audience {
	audience := Audience{Version: uint32(r.ReadUint(math.MaxUint32)), ViewerCount: uint32(r.ReadUint(maxViewerCount))}
	audience.OnTimeCount = uint32(r.ReadUint(uint64(audience.ViewerCount)))
	return audience
}

// PageRequest asks a parent for images of Pages at or after the event with index Since. It replaces
// every request with a lower Version, so one without pages cancels.
type PageRequest struct {
	Version uint32
	Since   class.EventIndex
	Pages   class.PageSet
	Held    HeldFragments
	// IsBackground is set if the child shows its own copies of Pages meanwhile. It is encoded in a bit below Version.
	IsBackground bool
}

// HeldFragments describes the fragments from 1 to Count that a child has of the image of Page at EventIndex, from any parent.
// A parent that cannot rebuild that image sends a later one, which mostly differs only in fragment 0 and at its end.
type HeldFragments struct {
	Page       uint16
	EventIndex class.EventIndex
	Count      int
	// Checksum is the CRC-32 (IEEE) of their data.
	Checksum uint32
}

// AppendPageRequest appends a ChunkPageRequest.
func AppendPageRequest(dst []byte, request *PageRequest) []byte {
	versionAndFlag := uint64(request.Version) << 1
	if request.IsBackground {
		versionAndFlag |= 1
	}
	dst = codec.AppendUint(append(dst, byte(ChunkPageRequest)), versionAndFlag)
	dst = codec.AppendBytes(codec.AppendUint(dst, request.Since), bytes.TrimRight(request.Pages[:], "\x00"))
	dst = codec.AppendUint(codec.AppendUint(dst, request.Held.Page), request.Held.EventIndex)
	return codec.AppendUint(codec.AppendUint(dst, request.Held.Count), request.Held.Checksum)
}

func readPageRequest(r *codec.Reader) PageRequest {
	versionAndFlag := r.ReadUint(math.MaxUint32<<1 | 1)
	request := PageRequest{Version: uint32(versionAndFlag >> 1), IsBackground: versionAndFlag&1 != 0, Since: readEventIndex(r)}
	copy(request.Pages[:], r.ReadBytes(len(request.Pages)))
	request.Held = HeldFragments{
		Page: uint16(r.ReadUint(class.LastPage)), EventIndex: readEventIndex(r), Count: int(r.ReadUint(MaxPageSize / MaxBodySize)),
		Checksum: uint32(r.ReadUint(math.MaxUint32)),
	}
	return request
}

// PageFragment is the Index-th piece of MaxBodySize bytes of a class.PageImage.
type PageFragment struct {
	// Transfer counts a connection's images from 1. A higher one replaces an incomplete image of Page.
	Transfer   uint32
	Page       uint16
	EventIndex class.EventIndex
	TotalSize  int
	Index      int
	// ResumedRequest is the Version of the request whose HeldFragments the transfer omits, or 0.
	ResumedRequest uint32
	// DeltaSize counts the last bytes of the image that are event chunks, which the receiver applies to the page before them.
	DeltaSize int
	Data      []byte
}

// deltaSizeShift lets DeltaSize share a field with ResumedRequest, because both are usually 0.
const deltaSizeShift = 32

// AppendPageFragment appends a ChunkPageFragment.
func AppendPageFragment(dst []byte, fragment *PageFragment) []byte {
	dst = codec.AppendUint(append(dst, byte(ChunkPageFragment)), fragment.Transfer)
	dst = codec.AppendUint(dst, class.GetTransferNumber(fragment.Page))
	dst = codec.AppendUint(dst, fragment.EventIndex)
	dst = codec.AppendUint(dst, fragment.TotalSize)
	dst = codec.AppendUint(dst, fragment.Index)
	return append(codec.AppendUint(dst, uint64(fragment.DeltaSize)<<deltaSizeShift|uint64(fragment.ResumedRequest)), fragment.Data...)
}

func readPageFragment(r *codec.Reader) PageFragment {
	fragment := PageFragment{
		Transfer:   uint32(r.ReadUint(math.MaxUint32)),
		Page:       class.GetTransferredPage(uint16(r.ReadUint(slideKeyPageBase + class.MaxSlideCount))),
		EventIndex: readEventIndex(r),
		TotalSize:  int(r.ReadUint(MaxPageSize)),
		Index:      int(r.ReadUint(MaxPageSize / MaxBodySize)),
	}
	packed := r.ReadUint(uint64(fragment.TotalSize)<<deltaSizeShift | math.MaxUint32)
	fragment.ResumedRequest, fragment.DeltaSize = uint32(packed), int(packed>>deltaSizeShift)
	remainingSize := fragment.TotalSize - fragment.Index*MaxBodySize
	if remainingSize <= 0 && fragment.Index > 0 {
		r.Fail()
		return fragment
	}
	fragment.Data = r.ReadFixed(min(remainingSize, MaxBodySize))
	return fragment
}

// DecodeEvents decodes a series of event chunks.
func DecodeEvents(chunks []byte) (events []class.Event, err error) {
	for reader := codec.NewReader(chunks); reader.Len() > 0; {
		kind, body := ChunkKind(reader.ReadByteValue()), reader.ReadBytes(class.MaxEncodedSize)
		event, err := class.DecodeEvent(body)
		if err != nil || kind != ChunkEvent {
			return nil, codec.ErrMalformed
		}
		events = append(events, event)
	}
	return events, nil
}
