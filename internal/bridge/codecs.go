package bridge

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/pion/sdp/v3"
	"github.com/pion/webrtc/v4"

	"zuhra.academy/classroom/internal/api"
)

// This file finds the sessions that cannot carry their class's media.

// h264Parameter is the only mode of H.264 in which a picture can span several packets.
const h264Parameter = "packetization-mode=1"

// codecDescriptions says what an offer needs for each codec, by its MIME type.
var codecDescriptions = map[string]string{
	webrtc.MimeTypeOpus: "Opus", webrtc.MimeTypeVP8: "VP8", webrtc.MimeTypeH264: "H264 with " + h264Parameter,
}

// findCodec returns the key of codecDescriptions for a codec of an offer, or "".
func findCodec(mimeType, parameters string) string {
	for known := range codecDescriptions {
		if strings.EqualFold(mimeType, known) && (known != webrtc.MimeTypeH264 || strings.Contains(parameters, h264Parameter)) {
			return known
		}
	}
	return ""
}

// listCodecs returns the MIME types of the usable codecs of section.
func listCodecs(section *sdp.MediaDescription) (codecs []string) {
	parameters := map[string]string{}
	for _, attribute := range section.Attributes {
		if payloadType, value, _ := strings.Cut(attribute.Value, " "); attribute.Key == "fmtp" {
			parameters[payloadType] = value
		}
	}
	for _, attribute := range section.Attributes {
		payloadType, encoding, _ := strings.Cut(attribute.Value, " ")
		name, _, _ := strings.Cut(encoding, "/")
		if codec := findCodec(section.MediaName.Media+"/"+name, parameters[payloadType]); attribute.Key == "rtpmap" && codec != "" {
			codecs = append(codecs, codec)
		}
	}
	return codecs
}

// validateBundle requires that all sections share one transport, because the gateway answers with only one.
func validateBundle(description *sdp.SessionDescription) error {
	var bundle []string
	for _, attribute := range description.Attributes {
		if mids, isBundle := strings.CutPrefix(attribute.Value, "BUNDLE "); attribute.Key == "group" && isBundle {
			bundle = strings.Fields(mids)
			break
		}
	}
	for _, section := range description.MediaDescriptions {
		if mid, _ := section.Attribute("mid"); len(description.MediaDescriptions) > 1 && !slices.Contains(bundle, mid) {
			return newError(http.StatusUnprocessableEntity, api.CodeInvalidRequest,
				"the offer's %.20s section is not in its a=group:BUNDLE; use the bundle policy max-bundle", section.MediaName.Media)
		}
	}
	return nil
}

// lacksCodec reports whether v has asked for video, and cannot play that of codec. The codec is "" before the first keyframe.
func (v *viewer) lacksCodec(codec string) bool {
	return v.videoCodecs != nil && codec != "" && !slices.Contains(v.videoCodecs, codec)
}

// checkVideoCodec refuses a player that cannot play the class's video. A session with an event channel is told by an event
// instead, and plays the audio. It needs f.mutex.
func (f *feed) checkVideoCodec(v *viewer) error {
	if !v.lacksCodec(f.videoCodec) || v.channel.Load() != nil {
		return nil
	}
	return newError(http.StatusUnprocessableEntity, api.CodeInvalidRequest,
		"class %q publishes %s, which the offer's video section lacks; offer it, or only audio", f.key.className,
		codecDescriptions[f.videoCodec])
}

func encodeVideoState(isPlayable bool) []byte {
	return fmt.Appendf(nil, `{"type":"videoState","isPlayable":%t}`, isPlayable)
}

// setVideoCodec tells the viewers for whom codec changes whether the video plays. Their audio goes on. It needs f.mutex.
func (f *feed) setVideoCodec(codec string) {
	if codec == f.videoCodec {
		return
	}
	for v := range f.viewers {
		if v.lacksCodec(codec) != v.lacksCodec(f.videoCodec) {
			v.queueEvent(encodeEvent(encodeVideoState(!v.lacksCodec(codec))))
		}
	}
	f.videoCodec = codec
}

// listCodecProblems describes the classes with players that get no video and no event channel that would say so. It needs s.mutex.
func (s *Server) listCodecProblems() (problems []string) {
	counts := map[string]int{}
	for _, f := range s.feeds {
		f.mutex.Lock()
		for v := range f.viewers {
			if f.checkVideoCodec(v) != nil {
				counts[fmt.Sprintf("class %q publishes %s", f.key.className, codecDescriptions[f.videoCodec])]++
			}
		}
		f.mutex.Unlock()
	}
	for _, cause := range slices.Sorted(maps.Keys(counts)) {
		problems = append(problems, fmt.Sprintf("%s, which the offers of %d WHEP players lack", cause, counts[cause]))
	}
	return problems
}
