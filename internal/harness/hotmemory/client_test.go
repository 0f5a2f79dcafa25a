package hotmemory

import (
	"slices"
	"testing"
	"time"
	"unsafe"

	"zuhra.academy/classroom/internal/ring"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func TestClientListsReachableStructsAndDueFrames(t *testing.T) {
	type node struct {
		children []*node
		parent   *node
		queues   [2]ring.Queue[wire.Frame]
		shared   any
	}
	root := &node{shared: &node{}}
	child := &node{parent: root}
	root.children = []*node{child}
	payloads := make([]byte, 4096)
	child.queues[1].Push(wire.Frame{Payload: payloads[1024:1025]})
	child.queues[1].Push(wire.Frame{Capture: timeline.ClassTime(0).Add(time.Second), Payload: payloads[2048:2049]})
	var client Client
	var list List
	client.ListMemory(&list, 80*time.Millisecond, root)
	isListed := func(value *byte) bool {
		address := uintptr(unsafe.Pointer(value))
		return slices.ContainsFunc(list.ranges, func(r addressRange) bool { return r.start <= address && address < r.end })
	}
	if len(client.objects) != 2 || !isListed(&payloads[1024]) || isListed(&payloads[2048]) {
		t.Errorf("%d objects, due frame listed: %t, later frame listed: %t; expected 2, true, false",
			len(client.objects), isListed(&payloads[1024]), isListed(&payloads[2048]))
	}
}
