//go:build faults

package bridge

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/harness/namespace"
)

// setPacketLoss makes socket drop all incoming segments, or none.
func setPacketLoss(t *testing.T, socket syscall.RawConn, isLossy bool) {
	filter := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 20}
	if isLossy {
		filter.K = 0
	}
	requireSuccess(t, socket.Control(func(descriptor uintptr) {
		program := unix.SockFprog{Len: 1, Filter: &filter}
		requireSuccess(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program))
	}))
}

// A filter on a TCP socket needs CAP_NET_ADMIN.
func TestFaultVideoWaitsForTheRetransmissionOfALostEvent(t *testing.T) {
	if !namespace.Enter(t) {
		return
	}
	for _, isHTTP2 := range []bool{false, true} {
		t.Run(fmt.Sprint("HTTP2 ", isHTTP2), func(t *testing.T) {
			t.Parallel()
			f, v := createWatchedFeed(t)
			server := httptest.NewUnstartedServer(f.server)
			server.Config.ConnContext, server.EnableHTTP2 = AttachSocket, isHTTP2
			server.StartTLS()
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
			countFrames := func() int {
				f.mutex.Lock()
				defer f.mutex.Unlock()
				v.releaseVideo(client.ReadClock())
				return len(v.frames)
			}

			setPacketLoss(t, socket, true)
			f.queueUpdate(func() { f.model.Emit([]byte("lost")) })
			f.queueVideo(createPicture('K', 0, 1), true)
			f.forwardVideo()
			if time.Sleep(10 * acknowledgmentInterval); countFrames() > 0 {
				t.Error("a frame overtook the lost event")
			}
			setPacketLoss(t, socket, false)
			for lines := bufio.NewScanner(response.Body); lines.Text() != "data: lost"; {
				if !lines.Scan() {
					t.Fatal("the stream ended without the event")
				}
			}
			waitUntil(t, "the frame follows the event", func() bool { return countFrames() == 1 })
		})
	}
}
