package system

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pion/webrtc/v4"
	"github.com/pion/webrtc/v4/pkg/media"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/harness/knownbug"
)

func TestWHIPStreamThatReachesNoCoreHasAProblem(t *testing.T) { checkCutOffEncoder(t, true) }

func TestWHIPStreamThatHasNeverReachedACoreHasOnlyThatProblem(t *testing.T) {
	t.Parallel()
	checkCutOffEncoder(t, false)
}

func checkCutOffEncoder(t *testing.T, reachesCoreFirst bool) {
	ctx, cluster, issueToken := startEmptyClass(t)
	if !reachesCoreFirst {
		killNodes(t, cluster, config.RoleCore)
	}
	peer := newPeer(t)
	audio := requireValue(webrtc.NewTrackLocalStaticSample(webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeOpus}, "audio", "teacher"))
	requireValue(peer.AddTrack(audio))
	negotiateSession(t, peer, cluster.GetGatewayURL("")+api.WHIPPath, issueToken(auth.RoleTeacher, "teacher"))
	go func() {
		// A ticker would drop frames in a stall, and the timestamps would then lag for good.
		for dueAt := time.Now(); t.Context().Err() == nil; dueAt = dueAt.Add(client.AudioFrameDuration) {
			time.Sleep(time.Until(dueAt))
			// A write fails only when the test has ended.
			_ = audio.WriteSample(media.Sample{Data: []byte{0xfc, 1, 2, 3}, Duration: client.AudioFrameDuration})
		}
	}()
	waitForProblems := func(expected ...string) {
		t.Helper()
		waitUntil(t, "the encoder has the expected problems", func() bool {
			return slices.ContainsFunc(requireValue(cluster.GetAdminClient().GetStatus(ctx)).Nodes, func(node api.NodeStatus) bool {
				return node.Report != nil && len(node.Report.Encoders) == 1 && slices.Equal(node.Report.Encoders[0].Problems, expected)
			})
		})
	}
	if reachesCoreFirst {
		waitUntil(t, "the cores have the teacher", func() bool {
			classes := requireValue(cluster.GetAdminClient().GetStatus(ctx)).Classes
			return len(classes) > 0 && classes[0].HasTeacher
		})
		killNodes(t, cluster, config.RoleCore)
	}
	waitForProblems("the encoder's gateway has reached no core for 4s")
	for _, core := range cluster.Config.GetNodes(config.RoleCore) {
		requireSuccess(t, cluster.StartNode(core.ID))
	}
	waitForProblems()
}

func TestClassIsAwaySoonAfterItsEncoderDies(t *testing.T) {
	t.Parallel()
	// The documented 5 s, and a margin for the core's claim.
	const awayTimeout = 7 * time.Second
	ctx, cluster, issueToken := startEmptyClass(t)
	peer := newPeer(t)
	audio := requireValue(peer.AddTransceiverFromKind(webrtc.RTPCodecTypeAudio))
	negotiateSession(t, peer, cluster.GetGatewayURL("")+api.WHIPPath, issueToken(auth.RoleTeacher, "teacher"))
	getState := func() string { return requireValue(cluster.GetAdminClient().GetClassInfo(ctx, className)).State }
	waitUntil(t, "the class is live", func() bool { return getState() == api.StateLive })
	// Closing the peer would send a DTLS alert, which a dead encoder does not.
	requireSuccess(t, audio.Sender().Transport().ICETransport().Stop())
	time.Sleep(awayTimeout)
	var err error
	if state := getState(); state != api.StateAway {
		err = fmt.Errorf("%v after the encoder's death the state is %s, expected %s", awayTimeout, state, api.StateAway)
	}
	knownbug.ExpectFailure(t, "K345", err)
}
