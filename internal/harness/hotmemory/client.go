package hotmemory

import (
	"reflect"
	"slices"
	"time"
	"unsafe"

	"zuhra.academy/classroom/internal/bufferpool"
	"zuhra.academy/classroom/internal/ring"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// scanInterval is the number of calls, a few seconds' worth, after which a client's objects are found again.
	scanInterval = 128
	// arrivingFrameCount is the number of a track's frames in one tick of a relay.
	arrivingFrameCount = 4
	// maxListedSize covers the header of a payload, which is all that the checker reads of it.
	maxListedSize = 16
)

// Client finds the objects of a client by reflection, so the product has no code for the generator's prefetching.
type Client struct {
	objects     []object
	frameQueues []*ring.Queue[wire.Frame]
	callCount   int
}

type object struct {
	start unsafe.Pointer
	size  uintptr
}

// ListMemory adds the structs that root reaches through pointers, and the frames that play within duration.
func (c *Client) ListMemory(list *List, root any, duration time.Duration) {
	if c.callCount%scanInterval == 0 {
		c.objects, c.frameQueues = c.objects[:0], c.frameQueues[:0]
		c.scanValue(reflect.ValueOf(root))
	}
	c.callCount++
	AddSlice(list, c.objects)
	AddSlice(list, c.frameQueues)
	for _, o := range c.objects {
		list.addRange(o.start, o.size)
	}
	for _, frames := range c.frameQueues {
		if frames.Len() > 0 {
			listFrames(list, frames, frames.Front().Capture.Add(duration))
		}
	}
}

// scanValue follows no interface, map or buffer pool, and only slices of pointers, which keeps it within one client.
func (c *Client) scanValue(value reflect.Value) {
	switch value.Kind() {
	case reflect.Pointer:
		found := object{value.UnsafePointer(), value.Type().Elem().Size()}
		if !value.IsNil() && value.Type() != reflect.TypeFor[*bufferpool.Pool]() && !slices.Contains(c.objects, found) {
			c.objects = append(c.objects, found)
			c.scanValue(value.Elem())
		}
	case reflect.Struct:
		if value.Type() == reflect.TypeFor[ring.Queue[wire.Frame]]() {
			c.frameQueues = append(c.frameQueues, (*ring.Queue[wire.Frame])(value.Addr().UnsafePointer()))
		}
		for index := range value.NumField() {
			c.scanValue(value.Field(index))
		}
	case reflect.Array, reflect.Slice:
		kind := value.Type().Elem().Kind()
		if kind == reflect.Pointer || value.Kind() == reflect.Array && (kind == reflect.Struct || kind == reflect.Array) {
			for index := range value.Len() {
				c.scanValue(value.Index(index))
			}
		}
	default:
	}
}

// listFrames adds the payloads that are due before end, and the elements that the next call reads or writes.
func listFrames(list *List, frames *ring.Queue[wire.Frame], end timeline.ClassTime) {
	var dueCount uint32
	for index := frames.Start(); index != frames.End() && frames.At(index).Capture < end; index++ {
		payload := frames.At(index).Payload
		AddSlice(list, payload[:min(len(payload), maxListedSize)])
		dueCount++
	}
	for offset := range 2*dueCount + 2 {
		AddValue(list, frames.At(frames.Start()+offset))
	}
	for offset := range uint32(1 + arrivingFrameCount) {
		AddValue(list, frames.At(frames.End()-1+offset))
	}
}
