package recording

import (
	"encoding/json"
	"maps"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

// QueryPort is the mesh port at which a recorder receives a Query, and a gateway its Reply. Both are encoded as CBOR.
const QueryPort = 230

// QueryKind discriminates Query.
type QueryKind uint8

// Query kinds. Each is idempotent.
const (
	// QuerySummaries reads Reply.Summaries, and QueryStrokes reads them with their StrokeTimes.
	QuerySummaries QueryKind = iota + 1
	QueryStrokes
	// QueryObjects reads the objects of Selection, and QueryPaths reads them without their data.
	QueryObjects
	QueryPaths
	// QueryViews reads a page of Reply.Views.
	QueryViews
	// QueryWrite stores Object, and is answered once that is durable.
	QueryWrite
	// QuerySearch reads Reply.Findings for User.
	QuerySearch
	// QueryRemoval starts Removal, unless that has started, and reads Reply.IsRemoved.
	QueryRemoval
)

// Query is a gateway's request about the recording of Class.
type Query struct {
	ID        uint64
	Kind      QueryKind
	Class     class.ID
	Selection Selection
	Object    Object
	User      class.UserID
	Removal   Removal
	// FirstView is the lowest key of the views that a QueryViews reads.
	FirstView string
}

// Selection names the objects that have LogEpoch, one of Numbers and one of Tracks. TrackVoices selects every voice.
type Selection struct {
	LogEpoch link.LogEpoch
	Numbers  []uint32
	Tracks   []Track
	// KnownPaths are left out.
	KnownPaths []string
}

// MatchesPath reports whether s selects the object at objectPath.
func (s *Selection) MatchesPath(objectPath string) bool {
	key, err := ParsePath(objectPath)
	if _, isVoice := key.Track.GetGrant(); isVoice {
		key.Track = TrackVoices
	}
	return err == nil && key.LogEpoch == s.LogEpoch && slices.Contains(s.Numbers, key.Number) && slices.Contains(s.Tracks, key.Track) &&
		!slices.Contains(s.KnownPaths, objectPath)
}

// Reply answers the Query with the same ID from one recorder's copy.
type Reply struct {
	ID    uint64
	Error string
	// DamagedPaths lists the objects that the reply omits because the recorder's copy is damaged. Summaries then mark a gap.
	DamagedPaths []string
	Summaries    Summaries
	Objects      []Object
	Views        Views
	Findings     Findings
	IsRemoved    bool
	// IsCaptureFinished accompanies Summaries once the recorder has read all that floor control and the cores have of an ended class.
	IsCaptureFinished bool
	// HasUnstoredObjects says that Summaries can include an object that the recorder has captured, and has only in memory.
	HasUnstoredObjects bool
	// NextView is the Query.FirstView of the next page of Views, if there is one.
	NextView string
}

// View is the time for which one page of a student has played a recording.
type View struct {
	User    class.UserID `json:"user"`
	Name    string       `json:"name"`
	Seconds int          `json:"seconds"`
}

// Views holds views by a key that is unique to the student's page. An object of TrackViews is its JSON encoding.
type Views map[string]View

// AddViews keeps the longer report of each view, so a repeated report counts once.
func (v Views) AddViews(other Views) {
	for key, view := range other {
		if view.Seconds > v[key].Seconds {
			v[key] = view
		}
	}
}

// ViewPageLength keeps a Reply under 80 MiB, with the longest IDs and names.
const ViewPageLength = 100_000

// SelectPage deletes all views but the first ViewPageLength from the key first, and returns the key that followed those, or "".
func (v Views) SelectPage(first string) (next string) {
	maps.DeleteFunc(v, func(key string, _ View) bool { return key < first })
	if len(v) > ViewPageLength {
		next = slices.Sorted(maps.Keys(v))[ViewPageLength]
		maps.DeleteFunc(v, func(key string, _ View) bool { return key >= next })
	}
	return next
}

// MergeViews decodes objects of TrackViews.
func MergeViews(objects []Object) (Views, error) {
	merged := Views{}
	for _, object := range objects {
		var views Views
		if err := json.Unmarshal(object.Data, &views); err != nil {
			return nil, err
		}
		merged.AddViews(views)
	}
	return merged, nil
}
