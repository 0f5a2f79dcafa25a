package workload

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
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
	var segmentStarts []client.ClassTime
	for _, segments := range manifest.Ranges {
		for number := segments.First; number < segments.First+segments.Count; number++ {
			segmentStarts = append(segmentStarts, recording.GetSegmentStart(number))
			name := api.GetRecordingFileName(segments.LogEpoch, number, api.FileMain)
			err = errors.Join(err, c.readServedSegment(ctx, c.getPath(fmt.Sprintf("/recording/files/%s?id=%d", name, manifest.ID))))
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
	for _, directory := range c.RecorderDirectories {
		err = errors.Join(err, c.readRecorderDisk(os.DirFS(directory), manifest.ID))
	}
	return err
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

// readRecorderDisk reads the objects of the class with id from one recorder's data directory.
func (c *class) readRecorderDisk(disk fs.FS, id client.ClassID) error {
	const elementCount = 3 // CLASS/GROUP/NAME
	c.record.Recording.HasDisks = true
	return fs.WalkDir(disk, ".", func(path string, _ fs.DirEntry, err error) error {
		elements := strings.Split(path, "/")
		key, pathErr := recording.ParsePath(strings.Join(elements[max(0, len(elements)-elementCount):], "/"))
		if pathErr != nil || key.Class != id {
			return err
		}
		content, err := fs.ReadFile(disk, path)
		if err != nil {
			return err
		}
		return c.addStoredObject(key.Track, content)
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
