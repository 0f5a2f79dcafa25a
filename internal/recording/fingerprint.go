package recording

import (
	"slices"
	"strconv"

	"zuhra.academy/classroom/internal/link"
)

// Fingerprint identifies an object among those of one segment. It has the track's index in fingerprintTracks above 28 bits of the hash.
type Fingerprint uint32

const fingerprintHashDigits = 7

// fingerprintTracks are the tracks from which a segment's files are built.
var fingerprintTracks = []Track{TrackAudio, TrackVoices, TrackEvents, GetLayerTrack(0), GetLayerTrack(1), GetLayerTrack(2)}

func getFingerprint(objectPath string) (key Key, fingerprint Fingerprint, exists bool) {
	key, err := ParsePath(objectPath)
	if _, isVoice := key.Track.GetGrant(); isVoice {
		key.Track = TrackVoices
	}
	trackIndex := slices.Index(fingerprintTracks, key.Track)
	if err != nil || trackIndex < 0 {
		return key, 0, false
	}
	// ParsePath has checked the digits.
	hash, _ := strconv.ParseUint(objectPath[len(objectPath)-fingerprintHashDigits:], 16, 32)
	return key, Fingerprint(trackIndex<<(4*fingerprintHashDigits)) | Fingerprint(hash), true
}

// AddObjects lists the objects at paths in the summaries of their log epochs.
func (s Summaries) AddObjects(paths []string) {
	for _, objectPath := range paths {
		if key, fingerprint, exists := getFingerprint(objectPath); exists {
			s.addFingerprint(key.LogEpoch, key.Number, fingerprint)
		}
	}
}

func (s Summaries) addFingerprint(epoch link.LogEpoch, number uint32, fingerprint Fingerprint) {
	if objects := s.GetOrCreateSummary(epoch).Objects; !slices.Contains(objects[number], fingerprint) {
		objects[number] = append(objects[number], fingerprint)
	}
}

// HasListedObjects reports whether objects include every object of a segment that s lists and selection selects.
func (s Summaries) HasListedObjects(selection *Selection, objects []Object) bool {
	present := Summaries{}
	for _, object := range objects {
		present.AddObjects([]string{object.Path})
	}
	listed := s[selection.LogEpoch]
	for _, number := range selection.Numbers {
		if listed != nil && slices.ContainsFunc(listed.Objects[number], func(fingerprint Fingerprint) bool {
			trackIndex := min(int(fingerprint>>(4*fingerprintHashDigits)), len(fingerprintTracks)-1)
			return slices.Contains(selection.Tracks, fingerprintTracks[trackIndex]) &&
				!slices.Contains(present.GetOrCreateSummary(selection.LogEpoch).Objects[number], fingerprint)
		}) {
			return false
		}
	}
	return true
}

// HasObjectsOf reports whether s lists every object that other lists.
func (s Summaries) HasObjectsOf(other Summaries) bool {
	for epoch, summary := range other {
		for number, fingerprints := range summary.Objects {
			for _, fingerprint := range fingerprints {
				if s[epoch] == nil || !slices.Contains(s[epoch].Objects[number], fingerprint) {
					return false
				}
			}
		}
	}
	return true
}

// RestoreCoverage moves DamagedCoverage to Coverage in each segment in which another copy has every one of damagedPaths.
func (s Summaries) RestoreCoverage(damagedPaths []string) {
	for _, objectPath := range damagedPaths {
		key, fingerprint, exists := getFingerprint(objectPath)
		if summary := s[key.LogEpoch]; exists && summary != nil && !slices.Contains(summary.Objects[key.Number], fingerprint) {
			summary.DamagedCoverage = slices.DeleteFunc(summary.DamagedCoverage, func(interval Interval) bool {
				return GetSegmentNumber(interval.Start) == key.Number
			})
		}
	}
	for _, summary := range s {
		summary.Coverage, summary.DamagedCoverage = joinIntervals(append(summary.Coverage, summary.DamagedCoverage...)), nil
	}
}
