package sim

import (
	"maps"
	"slices"
	"strings"
	"time"

	"zuhra.academy/classroom/internal/class"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	floordirectory "zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/mockkeys"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recorder"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/relay"
)

// copyInterval is that of the archives' exchange.
const copyInterval = time.Second

// recorderDisk stands in for package archive, which has goroutines. A write is durable at once. It implements recorder.Archive.
type recorderDisk struct {
	kernel *kernel.Kernel
	// objects is indexed by path.
	objects map[string]check.StoredObject
	// fragments is the journal.
	fragments map[recording.Key][]recording.Object
	// decisions summarizes the objects of each class that have a release, a mute or an unmute.
	decisions map[class.ID]recording.Summaries
}

func (d *recorderDisk) AddObject(_ class.ID, object recording.Object) bool {
	d.writeObject(check.StoredObject{Object: object, StoredAt: d.kernel.GetTime()})
	return true
}

func (d *recorderDisk) AddFragment(key recording.Key, data []byte) {
	d.fragments[key] = append(d.fragments[key], recording.NewObject(key, data))
}

func (d *recorderDisk) ReleaseFragments(key recording.Key) { delete(d.fragments, key) }

// recoverFragments stores the segments that the previous process has left open.
func (d *recorderDisk) recoverFragments() {
	for _, object := range recording.JoinFragments(slices.Concat(slices.Collect(maps.Values(d.fragments))...)) {
		d.AddObject(0, object)
	}
	clear(d.fragments)
}

// writeObject removes silenced speech as an archive does. The audit reports an object that cannot be decoded.
func (d *recorderDisk) writeObject(object check.StoredObject) {
	if _, isStored := d.objects[object.Path]; isStored {
		return
	}
	key, _ := recording.ParsePath(object.Path)
	canSilence := recording.NewSilencedFilter(object.Object)
	if canSilence != nil || key.Track == recording.TrackMutes {
		parts, _ := recording.MergeObjects([]recording.Object{object.Object})
		for _, part := range parts {
			sources := []recording.Summaries{d.decisions[key.Class], {part.LogEpoch: part.BuildSummary()}}
			d.decisions[key.Class] = recording.MergeSummaries(sources, false)
		}
	}
	if canSilence != nil {
		for _, path := range slices.Sorted(maps.Keys(d.objects)) {
			if storedKey, _ := recording.ParsePath(path); canSilence(storedKey) {
				original := d.objects[path]
				delete(d.objects, path)
				d.writeObject(original)
			}
		}
	}
	object.Object, _ = d.decisions[key.Class].TrimObject(object.Object)
	if _, isStored := d.objects[object.Path]; !isStored && object.Path != "" {
		d.objects[object.Path] = object
	}
}

func (*recorderDisk) SetClassState(class.ID, bool)                                    {}
func (*recorderDisk) ResetClassStates()                                               {}
func (*recorderDisk) SetCaptureFinished(class.ID, bool)                               {}
func (*recorderDisk) SetRecordingSettings(class.ID, floordirectory.RecordingSettings) {}

// startRecorder builds the machines of node.startRecorder.
func (c *cluster) startRecorder(n *node) {
	if n.recordings == nil {
		n.recordings = &recorderDisk{
			kernel: c.kernel, objects: map[string]check.StoredObject{}, decisions: map[class.ID]recording.Summaries{},
			fragments: map[recording.Key][]recording.Object{},
		}
		c.copyObjects(n)
	}
	n.recordings.recoverFragments()
	relayHost := n.process.AddHost(recorder.RelayPort)
	relayHost.Start(relay.NewWorker(relay.Config{
		Self: link.Address{Node: n.ID}, WorkerCount: 1, Floor: floorclient.Config{Sign: c.floor.Sign}, CoreKeys: mockkeys.NewCoreKeys(),
		GetParents: func(route link.ClassRoute) []link.NodeID { return recorder.ListParents(c.topology, route) },
	}, relayHost.GetNetwork(), relayHost.GetMesh()))
	captureHost, directoryHost := n.process.AddHost(recorder.CapturePort), n.process.AddHost(recorder.DirectoryPort)
	machine := recorder.New(recorder.Config{
		Self: n.ID, Floor: c.floor, Archive: n.recordings, GetUnixTime: n.convertToUnixTime, Incarnation: c.random.Uint64(),
	}, captureHost.GetNetwork(), captureHost.GetMesh(), directoryHost.GetMesh())
	type port struct {
		link.Machine
		link.MessageHandler
	}
	captureHost.Start(port{machine, machine.GetMessageHandler(recorder.CapturePort)})
	directoryHost.Start(port{machine, machine.GetMessageHandler(recorder.DirectoryPort)})
}

// copyObjects gives the recorder n the objects of the other running recorders after each copyInterval, also through a partition.
func (c *cluster) copyObjects(n *node) {
	for _, other := range c.nodes {
		if other != n && other.recordings != nil && other.isResponsive() && n.isResponsive() {
			for _, path := range slices.Sorted(maps.Keys(other.recordings.objects)) {
				n.recordings.writeObject(other.recordings.objects[path])
			}
		}
	}
	c.kernel.Schedule(c.kernel.GetTime()+copyInterval, func() { c.copyObjects(n) })
}

// readRecording returns the objects of a class at the recorders that still run.
func (c *cluster) readRecording(id class.ID) (objects []check.StoredObject) {
	for _, n := range c.nodes {
		if n.recordings != nil && n.isResponsive() {
			objects = slices.AppendSeq(objects, maps.Values(n.recordings.objects))
		}
	}
	return slices.DeleteFunc(objects, func(object check.StoredObject) bool {
		return !strings.HasPrefix(object.Path, recording.GetClassDirectory(id)+"/")
	})
}
