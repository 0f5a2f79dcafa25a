package hotmemory

import (
	"crypto/cipher"
	"reflect"
	"slices"
	"sync"

	"zuhra.academy/classroom/internal/ring"
	"zuhra.academy/classroom/internal/wire"
)

// maxTableSize bounds a slice or an array of numbers that is prefetched. A call reads only a few elements of a larger one.
const maxTableSize = 512

// skippedTypeNames are those of the objects that belong to an event loop, and of those that a connected client does not read.
var skippedTypeNames = []string{
	"bufferpool.Pool", "stream.Workspace", "stream.SharedEvents", "transport.Loop",
	"x509.Certificate", "transport.nodeCredential", "netip.addrDetail", "stream.partialPage",
}

// lightSkippedFields are those that a light viewer rarely reads while its relay delivers.
var lightSkippedFields = []string{
	"Participant.handoff", "Participant.requestedMutes", "Participant.savedMutes", "Participant.downlink",
	"Participant.questions", "routes.selector", "routes.candidateState",
	"Player.pictures", "Player.step", "audioQueue.delays", "audioQueue.frames", "gate.released", "Gate.newest",
	"Upstream.Slides", "Upstream.Attestations", "Upstream.signedMutes", "Merger.mutes",
	"Source.replicated", "Source.stampingSender", "Session.slides",
}

type referenceKind uint8

const (
	referencePointer referenceKind = iota
	referenceSlice
	referenceCipher
	referenceFrameQueue
)

// reference is a field that leads to further memory. element is the type of that memory, for a pointer or a slice.
type reference struct {
	offset  uintptr
	kind    referenceKind
	element reflect.Type
}

// layout describes a type, so that a scan need not reflect on each field of each object.
type layout struct {
	layoutKey
	references []reference
	// tables holds the offsets of the skipped fields and of the arrays that exceed maxTableSize, in ascending order.
	tables []addressRange
}

type layoutKey struct {
	valueType reflect.Type
	isLight   bool
}

// layouts maps a layoutKey to its *layout.
var layouts sync.Map

func getLayout(key layoutKey) *layout {
	cached, isCached := layouts.Load(key)
	if !isCached {
		built := &layout{layoutKey: key}
		built.addField(key.valueType, 0)
		cached, _ = layouts.LoadOrStore(key, built)
	}
	return cached.(*layout)
}

// addField follows no map and no interface but a cipher, which keeps a scan within one client.
func (l *layout) addField(fieldType reflect.Type, offset uintptr) {
	switch kind := fieldType.Kind(); {
	case fieldType == reflect.TypeFor[ring.Queue[wire.Frame]]():
		l.references = append(l.references, reference{offset: offset, kind: referenceFrameQueue})
	case fieldType == reflect.TypeFor[cipher.AEAD]():
		l.references = append(l.references, reference{offset: offset, kind: referenceCipher})
	case kind == reflect.Pointer && !slices.Contains(skippedTypeNames, fieldType.Elem().String()):
		l.references = append(l.references, reference{offset, referencePointer, fieldType.Elem()})
	case kind == reflect.Slice:
		l.references = append(l.references, reference{offset, referenceSlice, fieldType.Elem()})
	case kind == reflect.Struct:
		for field := range fieldType.Fields() {
			if start := offset + field.Offset; l.isLight && slices.Contains(lightSkippedFields, fieldType.Name()+"."+field.Name) {
				l.tables = append(l.tables, addressRange{start, start + field.Type.Size()})
			} else {
				l.addField(field.Type, start)
			}
		}
	case kind == reflect.Array && fieldType.Elem().Kind() <= reflect.Float64 && fieldType.Size() > maxTableSize:
		l.tables = append(l.tables, addressRange{offset, offset + fieldType.Size()})
	case kind == reflect.Array:
		for index := range fieldType.Len() {
			l.addField(fieldType.Elem(), offset+uintptr(index)*fieldType.Elem().Size())
		}
	}
}
