//go:build faults

package bridge

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/harness/namespace"
)

// The socket filter simulates a NAT that has lost the event stream's mapping. If the session ended, the page would start another.
func TestFaultVideoResumesOrSessionEndsAfterEventConnectionLoss(t *testing.T) {
	if !namespace.Enter(t) {
		return
	}
	const maxFreezeDuration = 7 * time.Second
	f, v := createWatchedFeed(t)
	server := httptest.NewUnstartedServer(f.server)
	server.Config.ConnContext = AttachSocket
	server.Start()
	defer server.Close()
	var socket syscall.RawConn
	transport, _ := server.Client().Transport.(*http.Transport)
	transport.DialContext = (&net.Dialer{ControlContext: func(_ context.Context, _, _ string, dialed syscall.RawConn) error {
		socket = dialed
		return nil
	}}).DialContext
	response, err := server.Client().Get(server.URL + api.WHEPPath + "/id/events")
	requireSuccess(t, err)
	defer response.Body.Close()
	defer server.CloseClientConnections()

	setPacketLoss(t, socket, true)
	f.queueUpdate(func() { f.model.Emit([]byte("lost")) })
	deadline := time.Now().Add(maxFreezeDuration)
	for pictureNumber := 1; err == nil && len(v.frames) == 0 && v.ctx.Err() == nil; pictureNumber++ {
		f.queueVideo(createPicture('K', 0, pictureNumber), true)
		f.forwardVideo()
		if time.Sleep(pictureInterval); time.Now().After(deadline) {
			err = fmt.Errorf("the session is open, but sent no video for %v", maxFreezeDuration)
		}
	}
	knownbug.ExpectFailure(t, "K28", err)
}
