// Package lecture generates the recording of a class of any length without holding it. Its media is the demo's, which decoders accept.
package lecture

import (
	"bytes"
	"cmp"
	"image"
	"image/color"
	"image/draw"
	"image/png"
	"math/rand/v2"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/dev/demo"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recorder"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/wire"
	"zuhra.academy/classroom/internal/wire/bitstream"
)

// The script. Each time is a position in the recording.
const (
	// A page with a slide of GetSlideColor is shown for PageDuration. A black line crosses its middle row after each MarkInterval.
	PageDuration = 150 * time.Second
	MarkInterval = 15 * time.Second
	// The student Speaker has the only voice from SpeakerStart to ScreenStart. The teacher then shares a screen until ScreenEnd.
	Speaker      class.UserID = "speaker"
	SpeakerStart              = 12 * time.Second
	ScreenStart               = 18 * time.Second
	ScreenEnd                 = 22 * time.Second
	// A quiz with QuizText opens at ScreenEnd.
	QuizText = `F = m·a; #1 \`
	// FirstSegment is the number of the segment at position 0.
	FirstSegment = 5

	// The teacher writes in the first third of each page's time: a stroke of strokePointCount points in each tick.
	tick, strokePointCount = 100 * time.Millisecond, 14
	// slideNoiseSize random bytes give a slide the size of a page of text.
	slideNoiseSize = 60_000
)

// GetSlideColor returns the color of the lower half of a page's slide.
func GetSlideColor(page int) color.RGBA { return color.RGBA{uint8(5 * page), 200, 250, 255} }

type generator struct {
	route   link.ClassRoute
	random  *rand.Rand
	log     recorder.EventLog
	index   class.EventIndex
	grant   class.EventIndex
	entries map[recording.Key][]recording.Entry
	objects []recording.Object
}

// GenerateObjects returns the objects of a class with route that lasts duration.
func GenerateObjects(route link.ClassRoute, duration time.Duration) ([]recording.Object, error) {
	sample, err := demo.LoadRecording()
	g := &generator{route: route, random: rand.New(rand.NewPCG(1, 2)), entries: map[recording.Key][]recording.Entry{}}
	g.addEvent(0, class.Event{Kind: class.EventEpoch, User: "teacher", Name: "Teacher", Holder: 1})
	for offset := time.Duration(0); offset < duration; offset += tick {
		g.addScriptedEvents(offset)
		if start := recording.GetSegmentStart(FirstSegment).Add(offset); offset%recording.SegmentDuration == 0 {
			covered := []recording.Interval{{Start: start, End: start.Add(recording.SegmentDuration)}}
			g.objects = append(
				g.objects,
				recording.NewObject(g.getKey(recording.TrackCoverage, offset), recording.EncodeIntervals(covered)),
			)
		}
	}
	g.addEvent(duration-1000, class.Event{Kind: class.EventEnd})
	for key, entries := range g.entries {
		g.objects = append(g.objects, recording.NewObject(key, recording.EncodeEntries(entries)))
	}
	g.addFrames(sample, duration)
	return g.objects, err
}

func (g *generator) getKey(track recording.Track, offset time.Duration) recording.Key {
	number := FirstSegment + uint32(offset/recording.SegmentDuration)
	return recording.Key{Class: g.route.ID, LogEpoch: g.route.LogEpoch, Track: track, Number: number}
}

func (g *generator) addEvent(offset time.Duration, event class.Event) {
	g.index++
	event.Index, event.Stamp = g.index, recording.GetSegmentStart(FirstSegment).Add(offset)
	key := g.getKey(recording.TrackEvents, offset)
	g.entries[key] = append(g.entries[key], g.log.ApplyEvent(&event))
}

func (g *generator) addScriptedEvents(offset time.Duration) {
	page, pageOffset := int(offset/PageDuration), offset%PageDuration
	addOperation := func(operation class.BoardOperation) {
		operation.Page = uint16(page)
		g.addEvent(offset, class.Event{Kind: class.EventBoard, Board: operation})
	}
	stroke := class.BoardOperation{Kind: class.BoardDraw, StrokeID: uint64(g.index), Width: 6}
	switch {
	case pageOffset == 0:
		addOperation(class.BoardOperation{Kind: class.BoardSetSlide, Slide: g.addSlide(page)})
		addOperation(class.BoardOperation{Kind: class.BoardShowPage})
	case pageOffset%MarkInterval == 0:
		x := uint16(6000 * pageOffset / MarkInterval)
		stroke.Points = []class.Point{{X: x, Y: 30_000, Pressure: 255}, {X: x, Y: 36_000, Pressure: 255}}
		addOperation(stroke)
	case pageOffset < PageDuration/3:
		point := class.Point{X: uint16(g.random.IntN(60_000)), Y: uint16(g.random.IntN(25_000))}
		for range strokePointCount {
			point.X, point.Y = point.X+uint16(g.random.IntN(200)), point.Y+uint16(g.random.IntN(200))
			point.Pressure = uint8(120 + g.random.IntN(16))
			stroke.Points = append(stroke.Points, point)
		}
		addOperation(stroke)
	}
	switch offset {
	case SpeakerStart:
		g.addEvent(offset, class.Event{Kind: class.EventInvite, Slot: 1, User: Speaker, Name: "Speaker"})
		g.addEvent(offset, class.Event{Kind: class.EventGrant, Slot: 1, User: Speaker, Name: "Speaker"})
		g.grant = g.index
	case ScreenStart:
		g.addEvent(offset, class.Event{Kind: class.EventRelease, Slot: 1, User: Speaker, Reason: class.ReleaseDemoted})
	case ScreenEnd:
		g.addEvent(offset, class.Event{Kind: class.EventQuizOpen, Quiz: &class.Quiz{Text: QuizText, Options: []string{"Yes", "No"}}})
	default:
	}
}

func (g *generator) addSlide(page int) class.Slide {
	slide := class.Slide{ID: class.SlideID(page + 1), Width: 640, Height: 360}
	picture := image.NewRGBA(image.Rect(0, 0, int(slide.Width), int(slide.Height)))
	draw.Draw(picture, picture.Rect, image.NewUniform(GetSlideColor(page)), image.Point{}, draw.Src)
	for index := range slideNoiseSize {
		picture.Pix[index+index/3] = uint8(g.random.Uint32())
	}
	var file bytes.Buffer
	// A bytes.Buffer does not fail.
	_ = png.Encode(&file, picture)
	key := g.getKey(recording.TrackSlides, 0)
	key.Number = uint32(slide.ID)
	g.objects = append(g.objects, recording.NewObject(key, file.Bytes()))
	return slide
}

// addFrames repeats the sample's audio and lowest layer.
func (g *generator) addFrames(sample []demo.RecordedFrame, duration time.Duration) {
	segments, sequences := map[recording.Key][]wire.Frame{}, map[wire.StreamID]uint32{}
	for start := time.Duration(0); start < duration; start += demo.RecordingDuration {
		for _, source := range sample {
			offset := start + source.Offset
			if source.Layer > 0 || offset >= duration {
				continue
			}
			frame := wire.Frame{
				Capture: recording.GetSegmentStart(FirstSegment).Add(offset), Payload: source.Payload,
				IsScreen: offset >= ScreenStart && offset < ScreenEnd,
			}
			if source.Layer == 0 {
				frame.Stream.Track = wire.GetVideoTrack(0)
				if !bitstream.IsVP8Keyframe(frame.Payload) {
					frame.ReferenceDistance = 1
				}
			} else if offset >= SpeakerStart && offset < ScreenStart {
				frame.Stream = wire.StreamID{Slot: 1, Grant: g.grant}
			}
			frame.Sequence = cmp.Or(sequences[frame.Stream], uint32(frame.Capture/wire.SequenceUnit))
			sequences[frame.Stream] = frame.Sequence + 1
			key := g.getKey(recording.GetTrack(frame.Stream), offset)
			segments[key] = append(segments[key], frame)
		}
	}
	for key, frames := range segments {
		g.objects = append(g.objects, recording.NewObject(key, recording.EncodeFrames(frames)))
	}
}
