package wire

import (
	"math"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/primitive"
)

// ChunkSlideRequest carries a SlideRequest from a child.
const ChunkSlideRequest ChunkKind = 26

// These plus a slide's ID are the PageFragment.Page under which its encrypted image and its key travel.
const (
	slidePageBase    = 4096
	slideKeyPageBase = slidePageBase + class.MaxSlideCount
)

// SlideKey is the digest of an image. Every node therefore derives the same key and the same encrypted image, and nobody
// derives it without the image.
type SlideKey [primitive.DigestSize]byte

// DeriveSlideKey returns the key of image.
func DeriveSlideKey(image []byte) SlideKey { return primitive.SumSHA256(image) }

// ApplyCipher encrypts or decrypts an image with AES-256-CTR. The counter starts at 0, because a key has only one image.
// The connection authenticates the bytes.
func (k *SlideKey) ApplyCipher(input []byte) []byte {
	return primitive.ApplyCTR((*[primitive.KeySize]byte)(k), input)
}

// Bitmap is a set of IDs: bit id%8 of byte id/8. The zero value is empty.
type Bitmap[ID ~uint16 | ~int] []byte

// SlideSet is a set of slides.
type SlideSet = Bitmap[class.SlideID]

// Contains reports whether id is in the set.
func (s Bitmap[ID]) Contains(id ID) bool {
	return int(id/8) < len(s) && s[id/8]&(1<<(id%8)) != 0
}

// Add adds id.
func (s *Bitmap[ID]) Add(id ID) {
	*s = append(*s, make([]byte, max(int(id/8)+1-len(*s), 0))...)
	(*s)[id/8] |= 1 << (id % 8)
}

// MaxPartialSlideCount bounds SlideRequest.Partial, so that the largest request fits MaxBodySize.
const MaxPartialSlideCount = 4

// PartialSlide lists the indexes of the fragments that a child has of an incomplete image.
type PartialSlide struct {
	ID        class.SlideID
	Fragments Bitmap[int]
}

// SlideRequest asks a parent, while IsActive is set, for the slides of the shown page and its neighbours,
// except those in Present and the fragments in Partial, and for the keys of those that are shown.
// It replaces every request with a lower Version.
type SlideRequest struct {
	Version  uint32
	IsActive bool
	Present  SlideSet
	Partial  []PartialSlide
}

// GetReceivedFragments returns the fragments of slide id that the request lists in Partial.
func (r *SlideRequest) GetReceivedFragments(id class.SlideID) Bitmap[int] {
	for _, slide := range r.Partial {
		if slide.ID == id {
			return slide.Fragments
		}
	}
	return nil
}

// AppendSlideRequest appends a ChunkSlideRequest.
func AppendSlideRequest(dst []byte, request *SlideRequest) []byte {
	body := append(codec.AppendUint(nil, request.Version), packFlags(request.IsActive))
	body = codec.AppendBytes(body, request.Present)
	for _, slide := range request.Partial {
		body = codec.AppendBytes(codec.AppendUint(body, slide.ID), slide.Fragments)
	}
	return AppendBody(dst, ChunkSlideRequest, body)
}

// DecodeSlideRequest decodes the body of a ChunkSlideRequest. The result does not alias body.
func DecodeSlideRequest(body []byte) (SlideRequest, error) {
	r := codec.NewReader(body)
	request := SlideRequest{
		Version:  uint32(r.ReadUint(math.MaxUint32)),
		IsActive: r.ReadUint(1) == 1,
		Present:  slices.Clone(r.ReadBytes(class.MaxSlideCount/8 + 1)),
	}
	for r.Len() > 0 {
		if len(request.Partial) == MaxPartialSlideCount {
			return request, codec.ErrMalformed
		}
		request.Partial = append(request.Partial, PartialSlide{
			ID:        class.SlideID(r.ReadUint(class.MaxSlideCount)),
			Fragments: slices.Clone(r.ReadBytes(class.MaxSlideSize/MaxBodySize/8 + 1)),
		})
	}
	return request, r.Err()
}

// EncodeSlide returns the chunks of a slide's encrypted image, and the chunk of its key. They are the same on every connection.
func EncodeSlide(id class.SlideID, image []byte) (chunks [][]byte, keyChunk []byte) {
	key := DeriveSlideKey(image)
	for data := range slices.Chunk(key.ApplyCipher(image), MaxBodySize) {
		fragment := PageFragment{Transfer: 1, Page: slidePageBase + uint16(id), TotalSize: len(image), Index: len(chunks), Data: data}
		chunks = append(chunks, AppendPageFragment(nil, &fragment))
	}
	return chunks, AppendPageFragment(
		nil,
		&PageFragment{Transfer: 1, Page: slideKeyPageBase + uint16(id), TotalSize: len(key), Data: key[:]},
	)
}

// GetSlideID returns the slide whose image or key the fragment belongs to, or 0 if it belongs to a page.
func (f *PageFragment) GetSlideID() (id class.SlideID, isKey bool) {
	if f.Page > slideKeyPageBase {
		return class.SlideID(f.Page - slideKeyPageBase), true
	}
	return class.SlideID(max(f.Page, slidePageBase) - slidePageBase), false
}
