package workload

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/promises/history"
)

// recordingTimeout bounds the wait from the end of a class until its recording is final.
const recordingTimeout = 90 * time.Second

// auditRecording reads the ended class's recording as a player does, and from the recorders' disks.
func (c *class) auditRecording(ctx context.Context) (err error) {
	var manifest api.Recording
	waitContext, cancel := context.WithTimeout(ctx, recordingTimeout)
	defer cancel()
	for !manifest.IsFinal && sleepFor(waitContext, time.Second) {
		err = c.callAPI(ctx, http.MethodGet, c.getPath("/recording"), nil, &manifest)
	}
	c.record.Recording = &history.Recording{IsFinal: manifest.IsFinal, StoredStamps: map[client.EventIndex]client.ClassTime{}}
	getFilePath := func(name string) string {
		return c.getPath(fmt.Sprintf("/recording/files/%s?id=%d", name, manifest.ID))
	}
	var segmentStarts []client.ClassTime
	for _, segments := range manifest.Ranges {
		for number := segments.First; number < segments.First+segments.Count; number++ {
			segmentStarts = append(segmentStarts, recording.GetSegmentStart(number))
			name := api.GetRecordingFileName(segments.LogEpoch, number, api.FileMain)
			err = errors.Join(err, c.readServedSegment(ctx, getFilePath(name)))
		}
	}
	if len(segmentStarts) == 0 {
		return errors.Join(err, fmt.Errorf("the recording of %s has no segment", c.record.Name))
	}
	for _, gap := range manifest.Gaps {
		// A position at a segment's border stands for both sides of the segments that are omitted there.
		const rounding = 0.01
		c.record.Recording.Gaps = append(c.record.Recording.Gaps, history.Gap{
			Start: convertPosition(segmentStarts, gap.StartSeconds-rounding), End: convertPosition(segmentStarts, gap.EndSeconds+rounding),
		})
	}
	if c.VisitRecordings != nil {
		err = errors.Join(err, c.readStoredObjects(ctx, manifest.ID))
	}
	last := manifest.Ranges[len(manifest.Ranges)-1]
	name := api.GetRecordingFileName(last.LogEpoch, last.First+last.Count-1, api.FileState)
	return errors.Join(err, c.readFinalStrokes(ctx, getFilePath(name)))
}

func convertPosition(segmentStarts []client.ClassTime, seconds float64) client.ClassTime {
	position := time.Duration(seconds * float64(time.Second))
	index := min(int(position/recording.SegmentDuration), len(segmentStarts)-1)
	return segmentStarts[index].Add(position - time.Duration(index)*recording.SegmentDuration)
}

func (c *class) readServedSegment(ctx context.Context, path string) error {
	var content []byte
	if err := c.callAPI(ctx, http.MethodGet, path, nil, &content); err != nil {
		return err
	}
	eventsSize, prefixSize := binary.Uvarint(content)
	if prefixSize <= 0 || eventsSize > uint64(len(content)-prefixSize) {
		return fmt.Errorf("%s has %d bytes: expected a varint and %d bytes of events", path, len(content), eventsSize)
	}
	frames, err := c.decodeFrames(content[prefixSize:][eventsSize:])
	c.record.Recording.ServedFrames = append(c.record.Recording.ServedFrames, frames...)
	return err
}

// readFinalStrokes reads the page that a player shows after a seek to the segment whose state is at path.
func (c *class) readFinalStrokes(ctx context.Context, path string) error {
	var entries [][2]json.RawMessage // A stamp and an event.
	err := c.callAPI(ctx, http.MethodGet, path, nil, &entries)
	c.record.Recording.FinalStrokes = map[uint64]uint32{}
	for _, entry := range entries {
		var event struct {
			Strokes []struct {
				ID     uint64 `json:"id,string"`
				Color  uint32
				Width  uint8
				Points [][3]uint16
			}
		}
		err = errors.Join(err, json.Unmarshal(entry[1], &event))
		for _, stroke := range event.Strokes {
			draw := client.BoardOperation{
				Kind: client.BoardDraw, Page: history.ReplayedPage, StrokeID: stroke.ID, Color: stroke.Color, Width: stroke.Width,
			}
			for _, point := range stroke.Points {
				draw.Points = append(draw.Points, client.Point{X: point[0], Y: point[1], Pressure: uint8(point[2])})
			}
			c.record.Recording.FinalStrokes[stroke.ID] = computeDigest(draw)
		}
	}
	return err
}

// readStoredObjects reads the objects of the class with id from the recorders' stores.
func (c *class) readStoredObjects(ctx context.Context, id client.ClassID) error {
	const elementCount = 3 // CLASS/GROUP/NAME
	c.record.Recording.HasDisks = true
	return c.VisitRecordings(ctx, func(path string, readContent func() ([]byte, error)) error {
		elements := strings.Split(path, "/")
		objectPath := strings.Join(elements[max(0, len(elements)-elementCount):], "/")
		if key, err := recording.ParsePath(objectPath); err == nil && key.Class == id {
			content, err := readContent()
			if err != nil {
				return err
			}
			return c.addStoredObject(key.Track, content)
		}
		return nil
	})
}

func (c *class) addStoredObject(track recording.Track, content []byte) error {
	_, isVoice := track.GetGrant()
	_, isVideo := track.GetLayer()
	switch stored := c.record.Recording; {
	case isVoice || isVideo || track == recording.TrackAudio:
		frames, err := c.decodeFrames(content)
		stored.StoredFrames = append(stored.StoredFrames, frames...)
		return err
	case track == recording.TrackEvents:
		entries, err := recording.DecodeEntries(content)
		for _, entry := range entries {
			if !entry.IsSnapshot {
				stored.StoredStamps[entry.Index] = entry.Stamp
			}
		}
		return err
	}
	return nil
}

// decodeFrames omits the frames without a payload.
func (c *class) decodeFrames(content []byte) (decoded []history.Frame, err error) {
	frames, err := recording.DecodeFrames(content)
	for _, frame := range frames {
		if payload, isValid := decodePayload(c.record.Name, frame.Payload); len(frame.Payload) > 0 {
			decoded = append(decoded, history.Frame{
				Payload: payload, Capture: frame.Capture, Grant: frame.Stream.Grant, Slot: frame.Stream.Slot, IsCorrupt: !isValid,
			})
		}
	}
	return decoded, err
}
