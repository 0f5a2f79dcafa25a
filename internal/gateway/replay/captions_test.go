package replay

import (
	"bytes"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"zuhra.academy/classroom/internal/api"
	floordirectory "zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
)

// mockRecorder answers every query from objects.
type mockRecorder struct {
	recorders *Recorders
	objects   []recording.Object
}

func (m *mockRecorder) Send(to link.Address, data []byte) {
	var query recording.Query
	if cbor.Unmarshal(data, &query) != nil {
		return
	}
	reply := recording.Reply{ID: query.ID}
	for _, object := range m.objects {
		if query.Selection.MatchesPath(object.Path) {
			reply.Objects = append(reply.Objects, object)
		}
	}
	encoded, _ := cbor.Marshal(&reply)
	m.recorders.HandleReply(to.Node, encoded)
}

func TestManifestAndFileAgreeOnTheCaptionsOfARestoredRecord(t *testing.T) {
	newCaptions := func(revision uint32) recording.Object {
		return recording.NewObject(recording.Key{Class: 1, Track: recording.TrackCaptions, Number: revision}, []byte{byte(revision)})
	}
	earlier, committed, later, newest := newCaptions(1), newCaptions(2), newCaptions(9), newCaptions(10)
	for name, test := range map[string]struct {
		stored   []recording.Object
		expected *recording.Object
	}{
		"beside an uncommitted upload": {[]recording.Object{committed, later}, &committed},
		"corrected after the backup":   {[]recording.Object{earlier, newest, later}, &newest},
		"removed after the backup":     {[]recording.Object{earlier}, nil},
	} {
		mesh := &mockRecorder{objects: test.stored}
		mesh.recorders = NewRecorders(mesh, func() []link.NodeID { return []link.NodeID{1} })
		library, record := NewLibrary(mesh.recorders, nil), &floordirectory.ClassRecord{Route: link.ClassRoute{ID: 1}}
		record.Recording.CaptionsPath = committed.Path
		file, err := library.ReadFile(t.Context(), record, api.FileCaptions)
		if hasCaptions := library.HasCaptions(t.Context(), record); hasCaptions != (test.expected != nil) || hasCaptions != (err == nil) {
			t.Errorf("%s: HasCaptions = %v, and the file has the error %v", name, hasCaptions, err)
		} else if hasCaptions && !bytes.Equal(file.Data, newCaptionsFile(*test.expected).Data) {
			t.Errorf("%s: the file is not %s", name, test.expected.Path)
		}
	}
}

func TestRestoredRecordOfFormat1GetsTheSuccessorOfItsCaptions(t *testing.T) {
	newCaptions := func(number uint32, text string) recording.Object {
		return recording.NewObject(recording.Key{Class: 1, Track: recording.TrackCaptions, Number: number}, []byte(text))
	}
	for _, successor := range []recording.Object{newCaptions(0, "format 1"), newCaptions(2, "format 2")} {
		mesh := &mockRecorder{objects: []recording.Object{successor}}
		mesh.recorders = NewRecorders(mesh, func() []link.NodeID { return []link.NodeID{1} })
		record := &floordirectory.ClassRecord{Route: link.ClassRoute{ID: 1}}
		record.Recording.CaptionsPath = newCaptions(0, "removed").Path
		file, err := NewLibrary(mesh.recorders, nil).ReadFile(t.Context(), record, api.FileCaptions)
		if err != nil || !bytes.Equal(file.Data, newCaptionsFile(successor).Data) {
			t.Errorf("the file is not %s, and has the error %v", successor.Path, err)
		}
	}
}
