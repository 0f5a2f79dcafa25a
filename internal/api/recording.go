package api

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/timeline"
)

// Files of a recording. FileStrokes and FileCaptions are whole names. The others, and the video tracks, are kinds for
// GetRecordingFileName.
const (
	FileMain     = "main"
	FileState    = "state"
	FileSlide    = "slide"
	FileStrokes  = "strokes"
	FileCaptions = "captions"
)

// GetRecordingFileName names a file of the segment with number, or the slide with that ID.
func GetRecordingFileName(epoch link.LogEpoch, number uint32, kind string) string {
	return fmt.Sprintf("%d-%d-%s", epoch, number, kind)
}

// RecordingState says who can play a recording.
type RecordingState string

// Recording states.
const (
	RecordingPublished RecordingState = "published"
	// RecordingUnpublished is closed to students.
	RecordingUnpublished RecordingState = "unpublished"
	RecordingDeleted     RecordingState = "deleted"
)

// Recording is the manifest at GET /v1/classes/NAME/recording.
type Recording struct {
	Name  string         `json:"name"`
	ID    class.ID       `json:"id"`
	Title string         `json:"title"`
	State RecordingState `json:"state"`
	// Revision grows with each change by an operator. A player adds it to the URLs of files, to bypass older copies in caches.
	Revision    uint32 `json:"revision"`
	HasCaptions bool   `json:"has_captions"`
	// ErasedVoiceCount tells a player whether its download has a voice that has since been erased.
	ErasedVoiceCount int `json:"erased_voice_count"`
	// ErasedNameCount does so for a student's name and published questions.
	ErasedNameCount int `json:"erased_name_count"`
	// SessionToken lets a student finish a replay after the link has expired.
	SessionToken string `json:"session_token,omitempty"`
	// ViewerCode is as in Reply. RefusesDownload is set for a student of a class with RefusesDownloads.
	ViewerCode      string `json:"viewer_code,omitempty"`
	RefusesDownload bool   `json:"refuses_download,omitempty"`
	// Course and Start, which is Class.GetPlannedStart, identify a download while no gateway answers.
	Course string    `json:"course,omitempty"`
	Start  time.Time `json:"start"`
	RecordingTimeline
}

// RecordingTimeline lists the content of a recording. Its positions count the seconds of the segments in Ranges.
type RecordingTimeline struct {
	// IsFinal is false while the recording can grow at its end, or a recorder's restart can lose a part of it.
	IsFinal         bool           `json:"is_final"`
	DurationSeconds float64        `json:"duration_seconds"`
	Ranges          []SegmentRange `json:"ranges"`
	Chapters        []Chapter      `json:"chapters"`
	Gaps            []RecordingGap `json:"gaps"`
	// Slides has the names of their files.
	Slides []string `json:"slides"`
	// DownloadSize estimates the bytes of the audio, the board, the slides and the lowest layer of a shared screen.
	DownloadSize int `json:"download_size"`
}

// SegmentRange is Count consecutive segments from the number First.
type SegmentRange struct {
	LogEpoch  link.LogEpoch `json:"log_epoch"`
	First     uint32        `json:"first"`
	Count     uint32        `json:"count"`
	HasScreen bool          `json:"has_screen"`
}

// Chapter starts at a turn to Page, which counts from 1, or at the quiz with the text Quiz.
type Chapter struct {
	StartSeconds float64 `json:"start_seconds"`
	Page         int     `json:"page,omitempty"`
	Quiz         string  `json:"quiz,omitempty"`
}

// RecordingGap is a recording.Gap. MissingSeconds is its length in the class, which exceeds that in the recording.
type RecordingGap struct {
	Track          string  `json:"track"`
	StartSeconds   float64 `json:"start_seconds"`
	EndSeconds     float64 `json:"end_seconds"`
	MissingSeconds float64 `json:"missing_seconds"`
}

// RecordingChange is the body of PATCH /v1/classes/NAME/recording.
type RecordingChange struct {
	State RecordingState `json:"state"`
}

// ViewReport is the body of POST /v1/classes/NAME/recording/views.
type ViewReport struct {
	// Device tells apart the devices of one student, each of which reports its total in Seconds.
	Device  int `json:"device"`
	Seconds int `json:"seconds"`
	// AddedSeconds is the part of Seconds that no gateway has confirmed yet. It counts in the usage.
	AddedSeconds int `json:"added_seconds,omitempty"`
}

// HasSegment reports whether t lists a segment.
func (t *RecordingTimeline) HasSegment(epoch link.LogEpoch, number uint32) bool {
	return slices.ContainsFunc(t.Ranges, func(r SegmentRange) bool { return r.LogEpoch == epoch && number-r.First < r.Count })
}

// GetPosition returns the seconds of the recording that precede classTime in epoch.
func (t *RecordingTimeline) GetPosition(epoch link.LogEpoch, classTime timeline.ClassTime) (seconds float64) {
	for _, r := range t.Ranges {
		start, end := recording.GetSegmentStart(r.First), recording.GetSegmentStart(r.First+r.Count)
		if r.LogEpoch == epoch {
			end = min(end, classTime)
		}
		if r.LogEpoch <= epoch && end > start {
			seconds += end.Sub(start).Seconds()
		}
	}
	return seconds
}

// RecordingClient calls the API of one recording.
type RecordingClient struct {
	*Client
	ClassName string
	// ClassID selects one of the classes with ClassName. 0 selects the newest.
	ClassID class.ID
}

func (c RecordingClient) getPath(suffix string) string {
	return fmt.Sprintf("%s/%s/recording%s?id=%d", ClassesPath, escapeSegment(c.ClassName), suffix, c.ClassID)
}

// GetManifest reads the manifest.
func (c RecordingClient) GetManifest(ctx context.Context) (manifest Recording, err error) {
	err = c.sendRequest(ctx, http.MethodGet, c.getPath(""), nil, &manifest)
	return manifest, err
}

// ReadFile reads the file with name.
func (c RecordingClient) ReadFile(ctx context.Context, name string) (data []byte, err error) {
	err = c.sendRequest(ctx, http.MethodGet, c.getPath("/files/"+escapeSegment(name)), nil, &data)
	return data, err
}

// SetState takes RecordingPublished or RecordingUnpublished.
func (c RecordingClient) SetState(ctx context.Context, state RecordingState) error {
	return c.sendRequest(ctx, http.MethodPatch, c.getPath(""), RecordingChange{state}, &struct{}{})
}

// DeleteRecording removes the recording of an ended class, and keeps its board and attendance.
func (c RecordingClient) DeleteRecording(ctx context.Context) (removal Removal, err error) {
	err = c.sendRequest(ctx, http.MethodDelete, c.getPath(""), nil, &removal)
	return removal, err
}

// EraseVoice removes everything that user has said.
func (c RecordingClient) EraseVoice(ctx context.Context, user class.UserID) (removal Removal, err error) {
	err = c.sendRequest(ctx, http.MethodDelete, c.getPath("/voices/"+escapeSegment(string(user))), nil, &removal)
	return removal, err
}

// SetCaptions replaces the captions with a WebVTT file.
func (c RecordingClient) SetCaptions(ctx context.Context, file []byte) error {
	return c.sendBytes(ctx, http.MethodPut, c.getPath("/captions"), "text/vtt", file, &struct{}{})
}

// DeleteCaptions removes the captions.
func (c RecordingClient) DeleteCaptions(ctx context.Context) error {
	return c.sendRequest(ctx, http.MethodDelete, c.getPath("/captions"), nil, &struct{}{})
}

// ReportView adds to the attendance of the student whose token is in AdminToken.
func (c RecordingClient) ReportView(ctx context.Context, report ViewReport) error {
	return c.sendRequest(ctx, http.MethodPost, c.getPath("/views"), report, &struct{}{})
}
