package system

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/pion/webrtc/v4"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/harness/knownbug"
)

func TestWHIPOutlivesAnOfferWithoutMediaAndItsGateway(t *testing.T) {
	t.Parallel()
	ctx, cluster, issueToken := startEmptyClass(t)
	url, token := cluster.GetGatewayURL("")+api.WHIPPath, issueToken(auth.RoleTeacher, "teacher")
	publishSimulcast(t, url, token)
	var counts tally
	defer requireValue(client.Join(ctx, cluster.GetGatewayURL(""), issueToken(auth.RoleStudent, "student"), client.Options{
		OnAudio: func(*client.Frame, float64) { counts.addCount("audio") },
	})).Close()
	counts.waitForCount(t, "audio", 1)

	// This peer never gets its answer.
	peer := newPeer(t)
	requireValue(peer.AddTransceiverFromKind(webrtc.RTPCodecTypeAudio))
	status, _, reply := sendEndpointRequest(t, http.MethodPost, url, token, "application/sdp", createOffer(t, peer))
	if status != http.StatusCreated {
		t.Fatalf("the second offer got status %d, %s", status, reply)
	}
	counts.waitForCount(t, "audio", counts.getCount("audio")+75)

	gateway := cluster.Config.GetNode(1).ID
	requireSuccess(t, cluster.KillNode(gateway))
	requireSuccess(t, cluster.StartNode(gateway))
	time.Sleep(1500 * time.Millisecond)
	previousCount := counts.getCount("audio")
	time.Sleep(time.Second)
	var err error
	if count := counts.getCount("audio") - previousCount; count < 25 {
		err = fmt.Errorf("after the gateway's death the student played %d of 50 audio frames", count)
	}
	knownbug.ExpectFailure(t, "K58", err)
}

func TestStudentsClientAndWHEPSessionReplaceEachOther(t *testing.T) {
	t.Parallel()
	ctx, cluster, issueToken := startEmptyClass(t)
	token := issueToken(auth.RoleStudent, "student")
	oldest := requireValue(client.Join(ctx, cluster.GetGatewayURL(""), token, client.Options{}))
	defer oldest.Close()
	player, _ := startPlayer(t, cluster.GetGatewayURL("")+api.WHEPPath, token)
	waitUntil(t, "the player has replaced the older client", func() bool {
		return requireValue(oldest.GetStatus()).Dismissal == client.DismissalReplaced
	})
	if player.getCount(`"reason":"replaced"`) > 0 {
		t.Fatal("the WHEP session has been replaced by an older one")
	}
	defer requireValue(client.Join(ctx, cluster.GetGatewayURL(""), token, client.Options{})).Close()
	player.waitForCount(t, `"reason":"replaced"`, 1)
}
