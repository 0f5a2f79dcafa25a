package system

import (
	"bytes"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"testing"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/dev/synth"
)

// udpBlocker replaces each UDP address in a join reply by that of a socket that never answers.
type udpBlocker struct{ t *testing.T }

func (b udpBlocker) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path != api.JoinPath {
		// A student's last quality report can follow the end of the test.
		return http.DefaultTransport.RoundTrip(request)
	}
	response := requireValue(http.DefaultTransport.RoundTrip(request))
	defer response.Body.Close()
	var reply api.Reply
	requireSuccess(b.t, json.NewDecoder(response.Body).Decode(&reply))
	for _, endpoints := range [][]api.Endpoint{reply.Relays, reply.Cores} {
		for index := range endpoints {
			socket := requireValue(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
			b.t.Cleanup(func() { socket.Close() })
			endpoints[index].Address = socket.LocalAddr().(*net.UDPAddr).AddrPort()
		}
	}
	return &http.Response{StatusCode: response.StatusCode, Body: io.NopCloser(bytes.NewReader(requireValue(json.Marshal(reply))))}, nil
}

func TestStudentWatchesAndSpeaksWithoutUDP(t *testing.T) {
	t.Parallel()
	ctx, cluster, teacher := startClass(t)
	student := joinClassWithClient(t, cluster, "north", auth.RoleStudent, "student", &http.Client{Transport: udpBlocker{t}})
	student.waitForAudio(t, teacherAuthor)
	student.waitForRecord(t, "plays video", func() bool { return student.videoCounts[teacherAuthor] > 10 })
	relay := cluster.Config.GetNode(requireValue(student.GetStatus()).Node)
	if count := readMetric(t, relay, "classroom_tcp_connection_count"); count == 0 {
		t.Errorf("%s has no TCP connection", relay.Name)
	}

	requireSuccess(t, teacher.InviteStudent(ctx, "student"))
	requireSuccess(t, student.WaitForPhase(ctx, client.PhaseInvited))
	requireSuccess(t, student.AcceptInvitation(ctx))
	student.startPublishing(t, speakerAuthor, synth.GetReferenceMedia().StudentVideo)
	teacher.waitForAudio(t, speakerAuthor)
	teacher.waitForRecord(t, "plays the student's video", func() bool { return teacher.videoCounts[speakerAuthor] > 10 })
	student.waitForAudio(t, teacherAuthor)
}
