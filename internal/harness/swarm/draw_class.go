package swarm

import (
	"fmt"
	"time"

	"zuhra.academy/classroom/internal/class"
)

func (g *generator) drawClass() object {
	viewerCount := g.drawInt(2, 8)
	if g.drawBool(0.1) {
		viewerCount = g.drawInt(9, 20)
	}
	c := newObject("viewers", viewerCount, "region", drawElement(g, g.regions...), "media", g.drawMedia(), "stage", g.drawStage())
	addList := func(key string, maxCount int, draw func() object) {
		if g.drawChange(0.4) {
			c = addKeys(c, key, g.drawList(maxCount, draw))
		}
	}
	addList("joins", 3, g.drawWave)
	addList("stroke_bursts", 2, func() object { return newObject("at", g.drawTime(), "count", drawElement(g, 5, 20, 100, 300)) })
	addList("storms", 2, g.drawStorm)
	addList("quizzes", 1, g.drawQuiz)
	addList("link_changes", 4, g.drawLinkChange)
	addList("interruptions", 4, g.drawStudentInterruption)
	if g.drawChange(0.35) {
		c = appendToKey(c, "interruptions", g.drawList(3, g.drawTeacherInterruption))
	}
	if g.drawLimit() {
		c = addKeys(c, "viewer_regions", convertToList(drawSubset(g, g.regions...)))
	}
	if g.drawLimit() {
		c = addKeys(c, "small_screen_share", g.IntN(2), "data_saver_share", drawElement(g, 0, 0.3, 1))
	}
	if g.drawLimit() {
		c = addKeys(c, "talk", newObject("max_voices", g.drawInt(2, class.SlotCount), "turn",
			g.drawDuration(100*time.Millisecond, 3*time.Second)))
	}
	return c
}

// appendToKey extends the list that is the last value of o, or starts it.
func appendToKey(o object, key string, elements list) object {
	if last := &o[len(o)-1]; last.Key == key {
		last.Value = append(last.Value.(list), elements...)
		return o
	}
	return addKeys(o, key, elements)
}

func (g *generator) drawMedia() object {
	media := newObject("teacher_video", g.drawVideo(), "strokes", g.drawStrokes())
	if g.drawLimit() {
		media = addKeys(media, "student_video", newObject("layers", list{}))
	}
	if g.drawFeature() {
		audio := newObject("bitrate", drawElement(g, 12_000, 24_000, 48_000, 64_000), "size_variation", g.drawShare(0, 0.9))
		if g.drawLimit() {
			audio = addKeys(audio, "min_pause", time.Duration(0), "max_pause", drawElement(g, 0, 10*time.Second))
		}
		media = addKeys(media, "audio", audio)
	}
	return media
}

// drawVideo mostly draws low bitrates, because video takes most of a simulation's time.
func (g *generator) drawVideo() object {
	bitrates := []int{g.drawBitrate(20_000, 150_000), g.drawBitrate(150_000, 250_000), g.drawBitrate(250_000, 400_000)}
	frameRate := drawElement(g, 5, 10, 15)
	if g.drawBool(0.1) {
		bitrates, frameRate = []int{150_000, 450_000, 1_200_000}, 30
	}
	layers := list{}
	for _, bitrate := range bitrates[:drawElement(g, 0, 1, 1, 2, 3)] {
		layers = append(layers, newObject("bitrate", bitrate, "frame_rate", frameRate))
	}
	video := newObject("layers", layers)
	if len(layers) > 0 && g.drawFeature() {
		video = addKeys(video, "keyframe_interval", drawElement(g, time.Second, 2*time.Second), "keyframe_ratio",
			g.drawInt(1, min(frameRate-1, 12)),
			"size_variation", g.drawShare(0, 0.9), "temporal_layer_count", g.drawInt(1, 2))
	}
	return video
}

// drawStrokes stays below about 50 kbit/s, which the worst reference link carries beside the audio.
func (g *generator) drawStrokes() object {
	return drawElement(g, newObject("rate", 0), newObject("rate", 1), newObject("rate", 10), newObject("rate", 10),
		newObject("rate", 10, "min_point_count", 100, "max_point_count", 100),
		newObject("rate", 60, "min_point_count", 1, "max_point_count", 8))
}

func formatRange(minimum, maximum time.Duration) string {
	return fmt.Sprintf("%v..%v", minimum, maximum)
}

func (g *generator) drawStage() object {
	stage := newObject("interval", time.Duration(0))
	if g.drawBool(0.3) {
		return stage
	}
	if g.drawBool(0.7) {
		stage = newObject("interval", g.drawDuration(300*time.Millisecond, 6*time.Second), "start",
			g.drawDuration(3*time.Second, 8*time.Second))
	}
	minStay := g.drawDuration(200*time.Millisecond, 20*time.Second)
	stage = addKeys(stage, "stay", formatRange(minStay, 2*minStay), "leave_share", drawElement(g, 0, 0.3, 1))
	if g.drawLimit() {
		stage = addKeys(stage, "toggle_share", drawElement(g, 0.5, 1), "toggle_stay", formatRange(time.Millisecond, 500*time.Millisecond))
	}
	if g.drawLimit() {
		stage = addKeys(stage, "accept_delay", formatRange(0, drawElement(g, time.Millisecond, 5*time.Second)))
	}
	if g.drawFeature() {
		stage = addKeys(stage, "bursts", g.drawList(2, func() object {
			return newObject("at", g.drawTime(), "count", drawElement(g, 1, 1, 2, 3, 6, 2*class.StudentSlotCount))
		}))
	}
	return stage
}

func (g *generator) drawWave() object {
	at := time.Duration(0)
	if g.drawBool(0.7) {
		at = g.drawTime()
	}
	return newObject("at", at, "over", g.drawDuration(time.Millisecond, 3*time.Second), "share", drawElement(g, 0.3, 1))
}

func (g *generator) drawStorm() object {
	storm := addKeys(g.drawWave(), "hold", drawElement(g, 0, g.drawDuration(10*time.Millisecond, 5*time.Second)))
	if g.drawFeature() {
		storm = addKeys(storm, "taps", g.drawInt(2, 5), "tap_interval", formatRange(time.Millisecond, 400*time.Millisecond))
	}
	if g.drawFeature() {
		storm = addKeys(storm, "withdraw_share", 0.5, "withdraw_after", formatRange(time.Millisecond, time.Second))
	}
	return storm
}

func (g *generator) drawQuiz() object {
	at := g.drawTime()
	return newObject("at", at, "duration", class.MinQuizDuration, "answers", newObject("at", at, "over", 3*time.Second, "share", 0.7),
		"second_tap_share", drawElement(g, 0, 0.5), "second_tap_after", formatRange(time.Millisecond, time.Second), "late_share", 0.3)
}

func (g *generator) drawStudentInterruption() object {
	interruption := newObject("at", g.drawTime(), "over", g.drawDuration(time.Millisecond, 2*time.Second), "who", g.drawWho(false))
	if g.drawBool(0.3) {
		return addKeys(interruption, "action",
			drawElement(g, "leave", "silent_leave", "second_device", "second_device", "forbidden_requests"))
	}
	action := drawElement(g, "address_change", "pause", "rejoin", "restart", "forbidden_media")
	return addKeys(interruption, "action", action, "duration", g.drawOutage())
}

// drawTeacherInterruption never ends the teacher's last session, because no client could converge then.
func (g *generator) drawTeacherInterruption() object {
	interruption := newObject("at", g.drawTime(), "who", newObject("role", "teacher"))
	if g.drawBool(0.3) {
		return addKeys(interruption, "action", "second_device", "region", drawElement(g, g.regions...))
	}
	return addKeys(interruption, "action", drawElement(g, "address_change", "pause", "rejoin", "restart"), "duration", g.drawOutage())
}
